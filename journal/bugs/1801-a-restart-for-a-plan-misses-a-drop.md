# 1801. A restart for a new plan misses a drop

## How it showed
It was found by reading the code, and shown on virtual time, with a restart in place of the plan's adoption. Only the chute had a sensor, and the parcel ended `unconfirmed` in its chute. It has not been run on real processes.

## Cause
SIGTERM waits for what the chute's sensor shows ([1651](1651-a-planned-stop-missed-a-drop.md)). But `EjectNode.step` adopts a new plan at once, even one that restarts the node.

## Fix
An eject station adopts no plan while a drop is under way that only its own sensor can show. It does not ask whether the plan would restart it.

## Test
`test_a_restart_for_a_new_plan_waits_for_what_the_chutes_sensor_shows`.

## Cost
At such a chute a new plan, even a revocation, waits for one lift and at most 4.5 s more. Vehicles that sense their load or are trusted cause no wait.
