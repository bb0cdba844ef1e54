# 4247. A chute restarted between its sensor and the receipt

## How it showed
The tester of the operator's tools applied a plan that restarts an eject station, during a drop that only its sensor could show. The parcel was in its chute, and ended `unconfirmed`.

## Cause
The station put the plan off only until the sensor saw the parcel ([1801](1801-a-restart-for-a-plan-misses-a-drop.md)). The receipt comes later if the robot is silent, as it is once it has the new plan.

## Fix
The plan waits until that drop has its receipt.

## Test
`test_a_restart_for_a_new_plan_waits_for_what_the_chutes_sensor_shows`, with a robot that is not heard.

## Cost
At such a chute, a plan waits for at most one lift and 14.5 s, which is 10 s more than before.
