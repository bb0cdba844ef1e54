# 368. One dead chute holds the whole bench fleet

## How it showed
A tester who attacked the fix of [274](274-a-bench-robot-rejects-a-good-parcel.md) found it on real processes. Three `bench` robots waited at a chute, which died in a split of 10 s.
Its requests were committed as permits at the heal. All three robots stayed loaded until their tasks were pruned, and a parcel for a sound chute ended `no_robot`.

## Cause
A bench robot kept a parcel that had had a permit for as long as its row was there. A paused station might still use that permit, on a rejected parcel that an old deck file had brought back.

## Fix
A rejected parcel comes back only with a restart. So a bench robot that has restarted is unloaded only under a permit that was asked for since, and the old permits need not be waited for.

- The ledger voids an `unconfirmed` task when its carrier asks for a final outcome, with or without permits, and then lets it go. Every receipt is still true, so a late one still corrects the outcome.
- The restarted vehicle takes no order to drop that it agreed to earlier, or that its file doesn't know.
- Its `Arrived` says so. The eject station then begins a new visit, even if it has an unloading in doubt. It keeps that doubt meanwhile, so the earlier permit never counts as unused.
- The vehicle refuses the first `Ask` after its restart. A station that was paused within a step may send that with an old permit, and has ended the old visit before it asks again.

The wait is now the ledger's for a silent chute, and one patience and one trip more, and as much again for each trip to a station that is down. A restart of the robot begins its patience again, as for any vehicle.

## Test
In `tests/runtime/test_bench_vehicle.py`, the six from `test_a_permit_does_not_keep_a_robot_at_a_dead_chute` on. The first five fail without the fix, and each of the four rules has a test that fails without that rule alone.
They replace two tests that demanded the long wait. What those guarded against, a false `delivered` under an old order, is held by `test_an_order_from_before_the_reject_unloads_nothing`.

The tester's script passes: the parcel for the sound chute is delivered 85 s after it is saved. 580 random stories on virtual time, with old files, pauses, crashes and cuts, gave no false outcome and held no robot.

## Cost
`Arrived` has one more field. A bench robot that restarts between its agreement and the drop needs a ledger that can commit. If its task has been voided meanwhile, it rejects the parcel, like any late carrier.

## What was tried and failed
Two things were considered, and not built.

The ledger could take no receipt once it has let the robot go. But it could not tell a true late receipt from a false one, and a stolen robot's key could keep a delivery from being told.

The test of [179](179-an-old-deck-file-after-a-reject.md) for a rejected parcel expected `carrier_lost` before the fix of 274, and expects `unconfirmed` since. That stays.
The robot used to reject the parcel before the ledger gave the chute up, and the test brought the chute back in time to void the token. Now the reject comes after the outcome, and a chute that is back by then gets its parcel.
So in that test the eject station has been gone for all of `give_up_s`, for which promise 1 names `unconfirmed`. It also lets that outcome change only by a late receipt, so it can't become `carrier_lost` afterwards.
To have `carrier_lost` again, the robot would have to get an open task voided, and reject a parcel that could still be delivered.

## Attempt to break it
A second tester ran eleven cases with the chute's orders blocked, through restarts, splits and old files. None gave a false outcome or held a robot.
