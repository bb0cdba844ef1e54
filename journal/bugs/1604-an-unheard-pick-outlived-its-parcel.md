# 1604. An unheard pick outlived its parcel

## How it showed
The tester of the last transfer fixes took a parcel off by hand while its vehicle was unheard in the pick. That vehicle later took the next parcel, which read `delivered`.

## Cause
Only a pick that was given up made [a rival](1356-a-dead-robots-vehicle-took-another-parcel.md), and not one that the sensor alone had ended.

## Fix
Both do.

## Test
`test_an_unheard_pick_that_outlives_its_parcel_delivers_no_other`.

## Cost
As for bug 1356.

## What was tried and failed
Nothing failed.
