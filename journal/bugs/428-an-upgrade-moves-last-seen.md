# 428. An upgrade changed the `last_seen` of an outcome

## How it showed
A tester who attacked the fix of [372](372-last-seen-moves-after-the-outcome.md) found it, on real processes. An `unconfirmed` that 17072dd had last seen at its chute was last seen at its belt.

## Cause
That fix ignored the permits of a row that has ended, and the earlier release wrote nothing else down.

## Fix
Rows of the earlier release still go by their permits.

## Test
`test_a_permit_that_comes_after_the_outcome_does_not_move_where_the_carrier_was_last_seen` in `tests/model/test_ledger_rows.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
Bug 372 stays for those rows, until they are pruned.

## What was tried and failed
Nothing.
