# 480. A `cancel()` that was repeated after an outage ended the barcode's next attempt

## How it showed
The tester of clients and connectors found it, on real processes. The link was down as the call began, the tote was delivered and came again, and the repeat cancelled attempt 2.

## Cause
The fix of [345](345-a-repeated-cancel-ends-the-next-attempt.md) noted a call only after its write. This one had ended at its read.

## Fix
That call is noted too. It may have meant any attempt up to the one that its repeat finds, so the repeat goes ahead only if that is the first. Otherwise it raises `BadInput`, until a call with `attempt=` has been answered about one of them.

## Test
`test_a_change_that_met_an_outage_does_not_guess_between_two_attempts_either` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
After an outage, a change of a barcode that has come more than once needs `attempt=`, even if no attempt came during the outage.

## What was tried and failed
Nothing.
