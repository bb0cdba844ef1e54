# 380. A drained robot comes back for a loading that had been ordered

This has since been fixed: see [entry 123](../123-drains-and-halts.md). What follows is from when it was open.

## How it showed
While mending 358. A station is killed between the commit of a carrier and its first `Go`. The robot is drained meanwhile. When the station is back, the robot picks the parcel up.

## Cause
A restarted station can't know that it sent no `Go`, since its belt's file may be old. Nor can one whose `Go` got no answer. The stand can't check a vehicle's "not moved", so no other robot may have that parcel.

## Fix
None. It needs a sensor on the belt.

## Test
`test_a_robot_that_is_drained_while_its_station_is_down_is_not_loaded` in `tests/runtime/test_held_loadings.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was built. A drained vehicle could refuse to come, but its parcel would then end `unconfirmed` on the belt while other robots could fetch it, against promise 1. Believing its "not moved" would let a captured robot cause a second pickup.
