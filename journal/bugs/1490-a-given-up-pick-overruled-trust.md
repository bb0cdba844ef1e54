# 1490. A pick that was given up overruled `trust_lifts`

## How it showed
The fuzzer found it, after the fix of [1356](1356-a-dead-robots-vehicle-took-another-parcel.md). On a site with no sensor, a belt's later parcels all ended `unconfirmed`.

## Cause
That fix doubts a belt's sensor, but was also applied to belts that have none. There the operator has already accepted the vehicle's word.

## Fix
It applies only to belts with a sensor.

## Test
`test_a_trusted_vehicle_stays_so_at_a_belt_with_no_sensor`.

## Cost
With `trust_lifts` and no sensor, a parcel that another vehicle has taken reads `delivered`, like any lift of nothing.

## What was tried and failed
Nothing failed.
