# 1652. A slow load sensor missed a fall just before the chute

## How it showed
The tester of the transfer fixes let a parcel fall 3 m before a chute with no sensor, off a vehicle whose `loads` lagged by 2.5 s. It read `delivered`.

## Cause
A reading has an age. The drop began while the sensor still showed the load, and the load's going then looked like the drop.

## Fix
A chassis says how old its reading may be, which is 3 s for VDA 5050. Where that reading is the only evidence, the vehicle stands at the chute for so long before its drop.

## Test
`test_a_slow_sensor_delivers_no_parcel_that_fell_off_just_before_its_chute`.

## Cost
Each drop by a VDA 5050 vehicle that reports `loads` takes 3 s longer at a chute with no sensor, unless `trust_lifts` is set. A parcel that is taken off in those 3 s, in the berth, still counts as dropped.

## What was tried and failed
Measuring the lag at the pick was considered. It would be too short for a vehicle whose load is aboard well before its pick ends.
