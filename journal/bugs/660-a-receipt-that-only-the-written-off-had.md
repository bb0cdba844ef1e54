# 660. A receipt was pruned that only written-off stations had acknowledged

## How it showed
The fuzz seed 421200284 first showed it. Written-off stations acknowledged a receipt while every station in service was away. After 15 minutes the chute pruned it, and the delivered parcel ended `unconfirmed`.

## Cause
A station acknowledges a receipt for a task that it doesn't have, since it may have pruned that. The chute took this for a commit.

## Fix
The acknowledgement says that the task is unknown. The chute then stops repeating the receipt, but keeps it for a week, within its usual bound, and gives it to a ledger that asks.

## Test
The second test of `tests/ledger/test_receipt_at_the_written_off.py` was the known issue's own.

## Cost
One byte in each acknowledgement and each stored receipt.

## What was tried and failed
Nothing failed.
