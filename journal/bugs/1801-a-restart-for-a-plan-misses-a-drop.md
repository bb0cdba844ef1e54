# 1801. A restart for a new plan misses a drop (open)

## How it showed
It was found by reading the code, and shown on virtual time, with a restart in place of the plan's adoption. Only the chute had a sensor, and the parcel ended `unconfirmed` in its chute. It has not been run on real processes.

## Cause
SIGTERM waits for what the chute's sensor shows ([1651](1651-a-planned-stop-missed-a-drop.md)). But `EjectNode.step` adopts a new plan at once, even one that restarts the node.

## Fix
None has been tried. The node can't ask whether a plan will restart it, and putting off every plan would also delay revocations. It should learn that from its plan port, and then close as it does for SIGTERM.

## Test
`test_a_restart_for_a_new_plan_waits_for_what_the_chutes_sensor_shows` is expected to fail. It passes without the restart.

## Cost
None, as nothing has changed.
