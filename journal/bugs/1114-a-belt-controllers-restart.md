# 1114. A belt controller's restart was ignored

## How it showed
The tester of the connectors switched a belt's controller off for 3 s during a pick. It came back saying from memory that the parcel was on the belt, so the task ended `no_robot` with its parcel aboard. If the restart withdrew the parcel, it was never presented again.

## Cause
What a controller remembers is no evidence. Only the chute's driver read register 2, which says that a sensor may have missed a parcel.

## Fix
The driver notes the run in which it presented each parcel. In a later run it presents the parcel again, and takes "seen on the belt" for "can't tell" for the rest of that loading. "Picked" is still believed.
If the station restarts too, it can't know of the controller's restart. So the new register map also requires a controller to say "can't tell" until a sensor has seen the parcel again.

## Test
`test_after_a_restart_the_parcel_is_presented_again_and_only_a_pick_is_believed` in `tests/drivers/test_modbus_commands.py`, which was seen to fail without the fix.

## Cost
For the one loading that a restart meets, the belt can no longer prove that the parcel is still there. If that vehicle stays away too, the task ends `unconfirmed`.

## What was tried and failed
Nothing failed. Answering as a belt with no sensor was considered. The vehicle's word would then count, though the restart may have left it nothing to pick.
