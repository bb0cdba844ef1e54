# 1320. A near cutoff was ignored behind a special parcel

## How it showed
The tester of the promises left an oversize parcel waiting for its robot. An ordinary robot then took three earlier parcels before one whose cutoff had drawn near.

## Cause
A parcel got a new rank only if it had become the first of all.

## Fix
It gets one if it has become the first of those that a robot in a berth can take.

## Test
`test_a_cutoff_that_draws_near_counts_while_a_special_parcel_waits_ahead`.

## Cost
Before an award, one pass over the belt's parcels for each waiting robot, where there was one in all.

## What was tried and failed
Nothing failed.
