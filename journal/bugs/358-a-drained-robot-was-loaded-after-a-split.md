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

## Attempt to break it
A tester ran 841 tasks through 55 call-offs, with cuts, kills and old disks, and ten rounds with two live copies of a station. Those broke nothing, but aimed stories found bugs 425 to 427.
On slow disks the call-off costs time: with 2 s a sync the first pickup came after 47 and 80 s, against 21 s before, and with 4 s at every station after over 240 s, against 48 s.
