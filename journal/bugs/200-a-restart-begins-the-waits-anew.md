# 200. An induct station that keeps restarting ends no task

## How it showed
It was found by listing the waits for docs/bounds.md. On the fake site, a lost parcel had no outcome after 27 times `give_up_s`, while its induct station restarted a little more often than that.
Nor had a parcel that no robot fetched, one whose chute was dead, or one whose loading got no result.

## Cause
A sequencer keeps its timers in memory, and has no clock that it could trust across a restart.

## Fix
For the tasks that it finds open at its start, it writes their waits to its own disk every 5 s (`induct/inherited_waits.py`). A parcel on the belt goes on with its wait, unless the ledger shows a later pickup of one that may have been ahead.
Any other task has its token voided after 104 minutes and a trip, and ends `unconfirmed` if that settles nothing.

## Test
`test_a_lost_parcel_gets_an_outcome_though_its_induct_station_keeps_restarting` and `test_so_does_any_other_task` in `tests/induct/test_every_task_ends.py` fail without the fix. `test_an_old_disk_brings_back_no_wait_that_a_pickup_has_renewed` holds the other side.

## Cost
One more key on the disk for each ledger, and a write every 5 s while such a task is open. The outcome takes about two hours of running time.
A station that never runs for 5 s, or loses its disk each time, still ends no task: it has to be retired, like a dead one.

## What was tried and failed
Nothing else was run. Writing the waits into the rows would change the ledger's format, and cost a commit on every mirror.

## Attempt to break it
An old disk could bring back a wait that had been renewed ([289](289-an-old-disk-brings-a-wait-back.md)), and a loading lost the stored wait ([290](290-a-loading-loses-the-stored-wait.md)).
After a restart, a carrier was delivered through an emergency stop of 1,750 s and through a split of 7,000 s. A barcode that comes again has a new id, so it inherits no wait.
