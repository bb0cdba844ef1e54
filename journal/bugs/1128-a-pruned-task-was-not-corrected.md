# 1128. Written-off stations did not correct a pruned task

## How it showed
The tester of the ledger wrote off the four stations that had committed a delivery. The task ended `unconfirmed`, and was pruned. When they came back, it stayed so.

## Cause
What written-off stations gave back could replace only a tombstone that had no outcome.

## Fix
A delivery also replaces a tombstone that says `unconfirmed`. The task gets a row again, and the stream tells of it.
Any other outcome still does not. It is true only if the parcel has made no trip since, and a tombstone has no trace of that.

## Test
The test of a delivery that is brought back, in `tests/ledger/test_receipt_at_the_written_off.py`, fails without the fix. That of a cancellation is marked as a known issue.

## Cost
None: this runs only when written-off stations return.

## What was tried and failed
Nothing failed.
