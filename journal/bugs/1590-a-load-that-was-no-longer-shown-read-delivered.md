# 1590. A load that was no longer shown read `delivered`

## How it showed
The tester of the transfer fixes let a parcel fall off a vehicle that leaves `loads` out while it is empty.

## Cause
A vehicle that has shown a load has a sensor. Its silence was still taken for the lack of one.

## Fix
The deck's file notes that the sensor has shown the parcel. If it no longer does, the vehicle visits a reject lane.

## Test
`test_a_vehicle_that_no_longer_shows_its_load_delivers_nothing`.

## Cost
None.

## What was tried and failed
Nothing failed.
