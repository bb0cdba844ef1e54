# 1158. Changes on the belt kept a carrier from its overflow

## How it showed
The tester of overflows had a full sensor flicker 32 times while a parcel lay on its belt. Its carrier then waited at the full chute, though the overflow was free.

## Cause
A carrier was sent on 32 times at most, so that its task would end. The count was the heading's version, which changes on the belt raise too.

## Fix
A carrier is always sent to a chute that can take its parcel. It is the limit on [the carrier's lease](../460-a-carriers-lease.md) that ends the task.

## Test
`test_changes_of_chute_on_the_belt_do_not_keep_a_carrier_from_its_overflow` in `tests/induct/test_carrier_leases.py` fails without the fix. `test_no_sighting_renews_a_lease_beyond_its_limit` holds the limit.

## Cost
None: a check has gone.

## What was tried and failed
Nothing failed.
