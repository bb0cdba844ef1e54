# 605. A robot that restarted while its load sensor lagged delivered one parcel as another

## How it showed
A tester who attacked the fix of 591 found it, on real processes. It is older than that fix. The robot was killed as its pick finished, with `loads` 1.2 s behind. That parcel went down the next one's chute, and the next read `delivered` though it was never lifted.

## Cause
The restarted robot believed the first `loads` that it saw, and undid the pick.

## Fix
The wait for the sensor holds whatever the vehicle's aim is. A sensor that lags by over 3 s is still believed, which is [bug 613](613-a-sensor-that-lags-for-long.md).

## Test
`test_a_robot_that_restarts_while_its_load_sensor_lags_does_not_undo_the_pick` in `tests/runtime/test_vda5050.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
A restart takes up to 3 s more if `loads` contradicts a finished lift.

## What was tried and failed
Nothing.
