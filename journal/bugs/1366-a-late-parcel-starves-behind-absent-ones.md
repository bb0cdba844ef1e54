# 1366. A late parcel starved behind absent urgent ones

## How it showed
The last tester had a parcel come late, while four tasks of higher priority had no parcel. It was not tried again until they had been given up.

## Cause
All absent parcels rest together, and the urgent ones then always came first.

## Fix
A parcel that its belt has lacked three times loses the lead of its priority and its cutoff.

## Test
`test_a_parcel_that_comes_late_does_not_starve_behind_absent_urgent_ones`.

## Cost
An urgent parcel that comes more than about 20 s late, while a robot waits, takes its turn like any other.

## What was tried and failed
This fix caused [1513](1513-a-late-parcel-lost-its-priority.md), and has been replaced.
