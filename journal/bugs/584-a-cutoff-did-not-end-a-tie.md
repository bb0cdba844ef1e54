# 584. A cutoff that drew near did nothing for the first parcel of a burst

## How it showed
The tester of clients and connectors found it, on real processes. That parcel was the oldest and 39 s ahead by its cutoff, and left last of six.

## Cause
The fix of 489 gave a new rank only to a parcel that was not already first. So this one stayed tied with the rest.

## Fix
It also gets one if that ends a tie.

## Test
`test_a_cutoff_that_draws_near_ends_the_tie_of_a_bursts_first_parcel` in `tests/induct/test_handover.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
The bids for that parcel are void, once.

## What was tried and failed
Nothing.
