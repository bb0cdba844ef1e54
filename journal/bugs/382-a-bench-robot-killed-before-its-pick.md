# 382. A `bench` robot that is killed just before its pick leaves the task `unconfirmed`

The case that was found is fixed. A narrower one is [open](../../docs/known-issues.md).

## How it showed
It is the cost of [352](352-a-bench-vehicle-picked-a-parcel-twice.md). The site audit's story `killed-while-loading` delivered that parcel before, and then failed C14.

## Cause
A station sent its `Go` as soon as the carrier was committed, on the strength of a `Held` that was as old as that commit was long: up to 192 s. From then on it could not call the loading off.
A vehicle with no sensor that has restarted meanwhile can't say that it never picked the parcel up, since its file may be old.

## Fix
After the commit, the station asks the vehicle to confirm the loading, which starts nothing. A vehicle confirms only what it would answer a `Go` about. With no answer in 1 s, the station calls the loading off, as in [350](350-a-split-gave-up-a-parcel-on-the-belt.md).
That rests on the station's own knowledge that this incarnation has ordered the loading and has sent no `Go`, and on nothing that the vehicle says. It helps with any vehicle, also one that never returns.

A vehicle that has picked the parcel before, unknown to a station on old files, is not asked. Its silence would give that parcel to another robot.

## Test
`test_one_that_is_killed_while_its_loading_is_held_loses_no_parcel` and the one after it, in `tests/runtime/test_held_loadings.py`, fail without the fix.
With `--seed 901 --size 6`, `killed-while-loading` now breaks nothing. C14 still fails once in `kills-in-loading`, which stopped the robot as the `Go` came, and twice in `belt-forgets`, which kills the station 0.3 s after the robot has stopped.

`test_two_berths_keep_their_doubts_apart` expected `unconfirmed` for a robot that dies as it agrees. It now expects `delivered` there, and `unconfirmed` for one that dies as it confirms. The audit's captured robot has learnt to confirm, or it would get no parcel.

## Cost
Each loading takes one more round trip on the dock link. A robot that doesn't answer holds its station's loadings up for 1 s and a commit, and the whole station for 0.25 s of that.

## What is left
- The robot is killed after its `Confirmed`, and before it has written the lift down. No protocol closes that. Take the station's last signal before the lift. In one history the robot dies before that comes. In another it picks the parcel up, its answers are lost, and its file comes back old.
  Both ends are then in the same state, and a bench has no sensor, so a pick that serves the first is a second pickup in the other. `test_one_that_is_killed_just_before_its_pick_and_keeps_its_file_delivers_the_parcel` shows it, and is expected to fail.
- The station stops too, before it has called the loading off, which takes about a second. Its next incarnation can't know that no `Go` was sent, as in [380](380-a-drained-robot-comes-back-for-an-ordered-loading.md).

## What was tried and failed
Nothing failed. A flag on `Go` was weighed and not built: a vehicle that didn't know the flag would lift a parcel whose loading is then called off.

## A longer window
The audit found one more, in `full-disks-in-transfers`. A vehicle confirms a loading with a full disk, and then can't write the lift down. If its robot is restarted before there is room, the task ends `unconfirmed`.
Now a vehicle confirms only once its disk has taken a write, so the loading is called off. It writes once for each hold, since the question is repeated faster than a slow disk syncs.
`test_a_bench_robot_whose_disk_has_filled_confirms_no_loading` and the test after it were seen to fail without that, and the audit's story with `--seed 8062` now keeps C14.

It costs each loading one more sync of the robot's disk, for which the whole station waits up to 0.25 s. A vehicle whose disk is slow does without that sync ([604](604-a-slow-robot-disk-loaded-nothing.md)).
A disk that fills between `Confirmed` and `Go` is still left. That is the round trip of the first case above.
