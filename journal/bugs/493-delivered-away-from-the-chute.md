# 493. A vehicle that came back empty, away from the chute, made its task `delivered`

## How it showed
A tester found it on real processes. The virtual AGV lost power at the chute, before its drop, and started again 7 m away with no load. Its robot ran on, and the task read `delivered`.

## Cause
The pilot took an empty `loads` for a finished drop, wherever the vehicle stood. The place was checked only at the robot's start.
[448](448-a-starting-vehicle-passes-for-empty.md) had mended that for a vehicle that leaves `loads` out, but not for one that says `loads: []`, nor for a pick.

## Fix
A load that has come or gone while the vehicle is off the lift's cell is unaccounted for, unless the vehicle reports that very lift as running, paused or finished (`Pose.handled_elsewhere`).
The robot then forgets the lift, as it does after a restart, so the task ends `unconfirmed`. That also holds for a vehicle that is emptied on its way back to the chute.

## Test
`test_one_that_is_found_empty_away_from_the_chute_has_not_dropped_its_parcel` in `tests/runtime/test_vda5050.py`, and the test after it. They fail without the fix.

## Cost
A vehicle that finishes a lift, loses power before its robot has heard that, and is moved, leaves the task `unconfirmed`. A parcel that is taken off by hand at the chute itself still counts as dropped, as docs/hardware.md says.

## What was tried and failed
Nothing failed.
