# 382. A `bench` robot that is killed just before its pick leaves the task `unconfirmed` (open)

## How it showed
It is the cost of [352](352-a-bench-vehicle-picked-a-parcel-twice.md). The site audit's story `killed-while-loading` delivered that parcel before, and now fails C14.

## Cause
Two histories leave the same state at both ends. In one, the robot died before the `Go` came. In the other it picked the parcel up, its `Begun` was lost, and its file came back old.
A bench has no load sensor and no other memory, so a pick that serves the first is a second pickup in the other. Every other vehicle with no sensor already behaved so, and promise 1 names the case.

## Fix
None. The fix of 352 stays, since a second pickup is worse.

## Test
`test_one_that_is_killed_just_before_its_pick_and_keeps_its_file_delivers_the_parcel` in `tests/runtime/test_held_loadings.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was built. If the station asked once more just before its `Go`, the window would shrink to one datagram's flight, but not close.
