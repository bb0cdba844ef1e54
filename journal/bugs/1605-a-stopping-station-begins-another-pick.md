# 1605. A station that was stopping began another pick

## How it showed
The tester of the last transfer fixes sent SIGTERM to a busy belt with two berths. It exited in a new pick in 5 of 8 stops. All those parcels were delivered.

## Cause
A station should begin no pick that its stop won't wait for. The stop waited for the pick that was under way ([1588](1588-a-planned-stop-missed-a-pick.md)), but the belt went on ordering others.
And if the signal came between a vehicle's agreement and its order, the stop waited only 3 s, however long the lift took.

## Fix
When a vehicle agrees, the station puts its stop off for the whole pick. If it learns there that the stop has been asked for, it orders nothing. The fuzzer's orderly restarts now tell it so too.

## Test
`test_a_planned_stop_cuts_no_pick_short`.

## Cost
At worst, a belt with a sensor takes the time of a lift and 11 s to stop. It stops sooner once its picks have ended.

## What was tried and failed
Nothing failed.
