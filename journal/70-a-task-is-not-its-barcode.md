# 70. A task is not its barcode

**The problem.** Everything was keyed by the barcode: the ledger's rows, the belt's memory of handovers, the robot's token and
its unfiled drops, and the checker's parcels. With one barcode at two stations, a robot took what it remembered of the first for the
second, and outcomes were falsely `unconfirmed` or `carrier_lost`. With a barcode that came again after pruning, the belt said
"handed over already", and the task read `picked_up` with no pickup. Three special cases had grown round this: the join of two rows by
their serials, a robot's check for a reused barcode, and a rule that eject stations must forget sooner than ledgers.

| id | verdict |
| --- | --- |
| barcode, attempt and station | Right for a client that raises `attempt`. One that doesn't, after pruning, gets the old false outcome. |
| station and serial | A lone station that loses its disk starts its serials again, and its belt still remembers the old ones. A log line no longer shows the parcel. |
| two keys: the request in the ledger, an id outside | One row for each request by construction. But every call between ledger and belt, dock or desk must translate, in four modules. |
| **barcode, attempt, station and 48 random bits, as one string** | Robots, eject stations, the world and the auction need no change at all. |

The price of one key is that the ledger no longer merges two rows for one request. That can only happen after too many disks were lost.
The earlier row is then ended as `superseded` and shown to nobody. The largest row also grew, and three fit a message where four did.

**The checker must not lose its teeth.** If it keyed by the id, a station that saved one request twice would show two innocent tasks.
So all ids under a name that the run's own client used count as one task, and a test holds that to be a second pickup. Only an outside
client's tasks are told apart by their ids. The history prints the bare barcode wherever that is unambiguous.

**Tasks that came by curl** had no `submit` event, so the report left them out and promise 1 was not judged for them. The harness now writes
one when the parcel comes onto the belt. That was not enough: `skerry up` also kept the scenario's warm-up, which hid the first minutes.

**Redirection** had to wait for this, since it changes a label. The first idea was to give the label a version, so that belt and ledger
could each tell who is behind. It isn't needed: the parcel is off offer until the row is committed, so the row is always the one that is right.
The test of a lagging mirror passed at first even without the mirror's check, because the mirror caught up in time. It now stays cut off.

**Reached by the fuzzer,** in 3,000 seeds from 700,000: a barcode at a second station 4,552 times, again while the last attempt was kept 5,011 times,
again after pruning 279 times, and 1,025 redirections. Three seeds failed: one is in [72](72-silent-eject-stations.md), and two were the auction's, where a
station that restarted several times in a row handed a parcel to a robot that its view didn't name.

**The audit** now reuses a tenth of its barcodes. Its first run kept every promise, and found one wrong status: a saved barcode with an eject station that doesn't exist got 409, not 422.
The check had been moved behind the test for a repeat, so that a task can still be repeated after its eject station has left the plan.
