# 613. A load sensor that lags by over 3 s can still swap two parcels

## How it showed
It is what is left of [605](605-a-lagging-sensor-swapped-two-parcels.md) and 591, and has been seen only in the test.

## Cause
After 3 s the robot believes `loads`, and not the finished action.

## Fix
None. A longer wait only moves the limit. To believe the action instead would report a pickup for a lift that moved nothing.

## Test
The second case of `test_a_robot_that_restarts_while_its_load_sensor_lags_does_not_undo_the_pick` in `tests/runtime/test_vda5050.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing.
