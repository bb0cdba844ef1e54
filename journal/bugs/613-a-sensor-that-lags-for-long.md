# 613. A load sensor that lags by over 3 s can still swap two parcels

## How it showed
It is what is left of [605](605-a-lagging-sensor-swapped-two-parcels.md) and 591, and has been seen only in the test.

## Cause
After 3 s the robot believes `loads`, and not the finished action.

## Fix
Neither is believed: the vehicle halts until the two agree. See [111](../111-a-finished-lift-is-final.md).

## Test
The second case of `test_a_robot_that_restarts_while_its_load_sensor_lags_does_not_undo_the_pick` in `tests/runtime/test_vda5050.py`, which failed before.

## Cost
None.

## What was tried and failed
Nothing.
