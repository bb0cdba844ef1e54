# 1652. A slow load sensor misses a fall just before the chute (open)

## How it showed
The tester of the transfer fixes let a parcel fall 3 m before a chute with no sensor, off a vehicle whose `loads` lagged by 2.5 s. It read `delivered`.

## Cause
The drop begins while the sensor still shows the load, and the load's going then looks like the drop.

## Fix
None. A vehicle would have to stand for 3 s before each drop at a chute with no sensor, which would slow every such site.

## Test
`test_a_parcel_that_falls_off_just_before_its_chute_is_not_delivered_by_a_slow_sensor` is expected to fail.

## Cost
None, as nothing has changed.

## What was tried and failed
Nothing was tried.
