# 1925. A drop that was ordered again after a push waited for no reading

## How it showed
A tester moved a vehicle with a slow sensor 2 m in its drop, and took its parcel off. It drove back and dropped nothing, and the task read `delivered`.

## Cause
Only a drop's first order waited for the sensor ([1652](1652-a-slow-sensor-missed-a-late-fall.md)). The driver repeated it on a stale `loads`.

## Fix
A displaced drop stays so until a state shows the load that was made after the vehicle had stood at the chute for 3 s.

## Test
`test_a_drop_is_ordered_again_after_a_push_only_on_a_new_reading` fails without the fix.

## Cost
Such a drop begins 3 s later.
