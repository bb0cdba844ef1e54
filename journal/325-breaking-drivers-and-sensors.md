# 325. Trying to break drivers, sensors and evacuation

The tests of drivers on virtual time had sensors that knew every parcel, and vehicles that always got the right one.
`tests/drivers/test_blind_hardware.py` has a belt that gives only what it presents, and a chute that only counts. Each bug below was guessed from the code, and then shown there.

| bug | what happened | mend | cost |
| --- | --- | --- | --- |
| 960 | A parcel fell off its vehicle. The chute refuted the drop only until it counted the next parcel. That count made both unknown, so both read `delivered`. | A drop that goes unseen for 10 s stays refuted, and the next drop waits for that. | A sensor far down the slide slows its chute. |
| 961 | A robot died in a drop, and any later count delivered its parcel: a person's, a reset's, or one that a hung driver read late. | A count must be of exactly one, within a minute of the order, and after a reading at which nothing else could be sliding. | After a doubt, a chute confirms nothing by itself until it has been idle for 10 s. |
| 962 | A robot was killed or paused in a pick for over `give_up_s`. The belt withdrew the parcel, and the vehicle then lifted nothing and delivered that. | Such a belt's task is voided as it is given up, unless the vehicle has said "moved". | A parcel that was picked unseen and untold goes to a reject lane. |
| 963 | Until its first reading, a belt with `scan` showed all that its file listed. An old file brought a pruned task back with a second outcome. | Serials are checked with a scanner too. | |
| 964 | With two berths, a vehicle that agreed late was presented a parcel beside another's. Shown only at the belt's port: three whole sites with slow docks did not reach it. | The belt is asked again whether it is clear. | |

For 963 we first had the station wait for the first reading. That would stop the ledgers that it mirrors while its driver is dead. So a driver's scanner still doesn't find a parcel that both the file and the ledger lack, and the manual no longer says so.

## Bug 930

It needed a sensor that had never proved itself, a vehicle that had forgotten its pick, and a deck's file with no hold. That was not only a lost file: a doubt in the first pick removes its hold, so two power cuts did it too.

| evidence that a vehicle is not new | why it is not enough |
| --- | --- |
| The station says that it gave a loading up. | Another station doesn't know. |
| It stands at a belt, since it gets no order while its sensor disagrees. | A second fault may find it on its way to the reject lane. |
| None is asked for: every unproven sensor costs a visit to a reject lane. | Chosen. Vehicles with no sensor always went there. |

[291](291-vehicles-that-forget.md) feared for vehicles that can't drop nothing. Such a drop now ends after 60 s if `loads` is empty. That also replaces the rule that one `FAILED` ends it, which gave a second load in 1 of 200 mixes of habits and faults.
Five others of those 200 still give one. In each, `load_sensor` vouches for a dead sensor, and a file goes back.

## What did not break

Sixty random stories on 4 to 8 fake stations had 564 answered evacuations, with old and empty disks, 40 retirements or write-offs of running mirrors, and 21 moves to more hosts.
None of 395 cancelled parcels was picked up, and a follower that asked a random station each time missed no outcome. Reading found nothing in the mends of bugs 801 and 803, in `has_synced`, or in the row table and its transfer.

Bug 920 is a late answer, and not a false one: the chute was down for the whole wait, and the parcel is diverted as the outcome says. Taking the write back would be unsafe, since a mirror may have committed it.
An outcome that repeats is the same outcome with the same `uid`, and the stream promises only to miss none.
