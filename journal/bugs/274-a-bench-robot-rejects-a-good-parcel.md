# 274. A bench robot that restarts rejects a parcel that it could deliver

## How it showed
In two stories of the site audit, with `give_up_s` and `eject_patience_s` at 50. Every file was kept, and both parcels ended `carrier_lost`, which was true. At 7669aca both were delivered.

- `carrier-restarts-late`: a chute is away for 43 s, and then the robot that waits for it is off for 8 s. That breaks C28.
- `carrier-restarts-in-a-split`: the wire is split three and three, and a loaded robot is off for 52 s. It rejected the parcel while the ledger could not commit and its eject station ran. That breaks C26.

In `clocks-jump`, a robot that was off for 0.6 s, while its clock was changed, rejected its parcel too.

## Cause
hardware.md gives the rule: a `bench` vehicle that restarts more than `eject_patience_s` after its pick takes the parcel to a reject lane. That came with the fix of bug 179, which was a false outcome and so worse.

## Fix
A file from before a reject and a file that was kept look the same, so the reject has to leave its trace somewhere else. It now comes only after the ledger has ruled a delivery out, and the file is believed at any age. The wall clock is no longer read.

- A bench robot doesn't give up at a silent chute. After its patience it makes the trip of a held carrier (`robot/outcome_trip.py`), and asks for a *final* outcome. It still rejects a parcel that its chute turns away, which is the ledger's word too.
- `unconfirmed` is not final, since such a task still gets a permit. If it has had none, the replica commits a void before it answers, so a parcel that an old file brings back is turned away.
  If it has had one, a paused station may still order the drop. The robot then waits until the chute is back or the task is pruned.
- A bench vehicle makes a drop that its file doesn't know, if it carries that parcel. A second drop does no harm there, and without it the robot would wait for as long as the station has its doubt.

Other vehicles behave as before.

## Test
In `tests/runtime/test_bench_vehicle.py`, the two tests that showed this bug, and the last three. The void, the wait after a permit and the second drop each have a test that fails without them.
A bench robot also ignores being turned away while its plan lacks the parcel's chute, since that is not the ledger's word. That has no test.
Two tests of 179 expect other outcomes now: `unconfirmed` for a parcel that is rejected at a dead chute, since the outcome now comes before the reject, and `delivered` for one that was delivered. `test_nor_if_the_robot_is_turned_away` holds what the second held before.

The audit's stories `carrier-restarts-late`, `carrier-restarts-in-a-split`, `clocks-jump`, `old-deck-after-reject`, `deck-forgets` and `random-records` broke no promise with seed 1.

## Cost
The wait after a permit caused [368](368-a-dead-chute-holds-the-bench-fleet.md) and [369](369-a-dead-chute-holds-a-bench-robot-for-ever.md). Their fix has replaced it, and the drop under an old order too.

A bench robot at a dead chute is kept until the ledger has given the chute up, and for a trip to an induct station and back. If the parcel has had a permit, it is kept for up to `retention_s` longer. While no ledger answers, it keeps its parcel.
`AskOutcome` has one more field, and the deck's file one less.

The void is as safe as the ledger. A site's only induct station that is restored from a backup can forget it, as it forgets outcomes ([79](../../docs/known-issues.md)).

## What was tried and failed
At first the deck's file recorded that the vehicle had agreed to an unloading, in place of the ledger's permits. An older file lacks that, so the robot could reject the parcel, and then unload it from a newer file.

## Attempt to break it
A tester ran restarts, splits, short absences and old files on real sites, and no parcel was lost. The long wait held robots, though: see bugs 368 and 369. A clock that is set back was only thought through.
