# 1106. A vehicle that restarted in a drop gave `delivered`

## How it showed
The tester of the connectors cut a vehicle's power half a second into a drop. Once back, it said `loads: []` for 1.5 s. The task read `delivered`, and the parcel went to the reject lane.

## Cause
A sensor that has just started is no evidence. Any empty `loads` counted as a finished drop, before the wait for the sensor's lag.

## Fix
One check in `vda5050/lifts.py` comes before all others, whatever stage the lift has reached. After a restart, a lost link or the robot's own start, an empty `loads` counts only after 3 s. For a delivery it must be in a state that was heard that late.
Only `load_sensor` promises that `loads` outlasts a power cut. Without it, an unfinished drop whose load has not shown since a possible restart is in doubt, and the vehicle visits the reject lane.

## Test
`test_a_vehicle_that_restarts_and_says_empty_has_delivered_nothing` in `tests/vehicles/test_where_parcels_go.py`, which was seen to fail without the fix. It adds cuts, a second restart and a kill of the robot.

## Cost
A lift that such an event meets waits up to 3 s longer. Without `load_sensor`, a drop that moved its parcel but never said `FINISHED` before a restart now ends `unconfirmed`, unless the chute has a sensor.

## What was tried and failed
At first only a restart that the robot had seen cast doubt on the sensor. The new test then gave a false `delivered` where the robot was killed too, and the restarted vehicle had received the drop's order and its cancel. So a robot that starts now assumes that it may have missed a restart.
