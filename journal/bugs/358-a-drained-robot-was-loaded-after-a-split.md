# 358. A drained robot was loaded after a split of the wire

## How it showed
A tester found it on real processes. A robot agreed to load at a station that was cut off. It was drained, and parked elsewhere. After the heal it drove back and picked the parcel up.

## Cause
That of [350](350-a-split-gave-up-a-parcel-on-the-belt.md): the parcel stayed tied to the robot, though no `Go` had been sent.

## Fix
The station calls that loading off. It looks at the time before it looks at the commit, so one that was paused does so too. What remains is [380](380-a-drained-robot-comes-back-for-an-ordered-loading.md).

## Test
`test_a_station_that_cannot_commit_keeps_no_parcel_for_one_robot` and `test_a_station_that_is_paused_before_it_sees_the_commit_loads_no_drained_robot` in `tests/runtime/test_held_loadings.py`. The tester's script passes.

## Cost
See 350.

## What was tried and failed
See 350.
