# 1553. The cases of bug 1168 that were known only from reading

A reader of the journal collected them in [1168](1168-hangs-that-the-journal-admits.md). Each has now been reproduced on virtual time. One broke a promise.

## A witness that has to charge comes too late
A carrier waited for minutes at a dead chute. The chute came back, and crashed as it took the parcel. The robot could not reach another dock without charging, and the task ended `unconfirmed` before its report came.
That showed if a full charge takes an hour, and not if it takes ten minutes. Promise 1 allows `unconfirmed` there only if the carrier stopped too.

The ledger allowed the witness a drive to a dock and back, and no time at a charger. Where robots have batteries, it now also allows the longest top-up, as it does for a carrier that is sent on to another chute.
`tests/sim/test_late_witness.py` failed before. The cost falls on a parcel whose chute crashed and whose carrier stopped too: its `unconfirmed` comes up to 30 minutes later.

## The cases that break no promise
`tests/induct/test_admitted_delays.py` has a test for each, which holds what is promised.

| case | what happens | why that is right |
| --- | --- | --- |
| Six zones split in halves. | Every station answers 503, and saves again within 5 s of the healing. | Each half has three of a ledger's six copies. If both saved, two sides would decide a task. |
| A carrier is lost while its induct station is down. | The task reads `picked_up`, and ends `carrier_lost` once the station is retired. | Promise 1 gives a dead station's tasks their outcomes by its retirement. |
| A vehicle forgets ended orders, and loses every second one. | Its robot stops with the fault `lifts_untold`, which `skerry status` lists. The parcel ends `unconfirmed` on its belt, after 35 minutes. | A lost order looks like a lift that was made and forgotten, so another try could lift twice. Promise 1 gives that outcome where the vehicle never tells. With `load_sensor` set, such a vehicle delivered five parcels of five. |
| A chute returns for 2 s, just while the induct station is cut off. | Its two silences are added. After a cut of 3 s the count began anew. A station with no mirror adds them across any cut. | The chute was out of the ledger's reach for all of `give_up_s`, and is down when the parcel is given up. |
| Six stations start on a wire with 20% loss and delays of up to 0.1 s. | In 30 starts, full protection took 2.4 to 3.9 s. | A station can't save safely before its ledger is founded, so promise 6 asks for the 503. The limit of 3 s is the checker's estimate, and it can still object to such a start. |
| A station is killed in a lift, and the vehicle's word is lost. | The parcel keeps its place until the lift's end is heard, so the last place can get 429. | The parcel may still be on the belt, and `docs/bounds.md` counts it towards `queue`. |
| A lost zone's mirrors are replaced. | A station that is becoming a mirror answers 503 for about 3 s, where it said 422 before. The station itself and its other mirrors answer every read. | Commands and the client go on to those. The audit's T10 counts any station's 503, and can still object. |
