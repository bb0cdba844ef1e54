# 372. A final outcome's `last_seen` changed

## How it showed
A tester found it on real processes. A mirror behind a cut had written a permit. After the heal, a `carrier_lost` that had been last seen at its belt was last seen at its chute.

## Cause
`last_seen` went by the row's permits, which are still joined in after the outcome.

## Fix
The station that ends the task writes down where the carrier was seen, and an outcome shows only that.

## Test
`test_a_permit_that_comes_after_the_outcome_does_not_move_where_the_carrier_was_last_seen` in `tests/model/test_ledger_rows.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
Rows of the earlier release go by their permits as before ([428](428-an-upgrade-moves-last-seen.md)).

## What was tried and failed
Nothing.
