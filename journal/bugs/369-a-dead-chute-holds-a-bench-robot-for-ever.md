# 369. After `retire --accept-loss`, a dead chute holds a bench robot for ever

## How it showed
The tester who found [368](368-a-dead-chute-holds-the-bench-fleet.md) also wrote off two of three induct stations, while a parcel with a permit waited at a dead chute. Its robot never left.

## Cause
Only the pruning of its task freed that robot, and a retired ledger with a gap is never pruned.

## Fix
That of 368: the wait no longer depends on pruning.

## Test
`test_a_permit_does_not_keep_a_robot_at_a_dead_chute` in `tests/runtime/test_bench_vehicle.py`, and `test_nor_after_its_ledger_has_been_written_off`. Both fail without the fix.
The tester's script passes. The robot leaves after its fourth trip, since it asks the two dead stations first. With the shipped timers that would be about 20 minutes.

## Cost
See 368. The void is as safe as the ledger: stations that were written off, and go on by themselves, don't know of it.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester ran eleven cases with the chute's orders blocked, through restarts, splits and old files. None gave a false outcome or held a robot.
