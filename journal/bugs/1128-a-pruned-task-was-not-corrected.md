# 1128. Written-off stations did not correct a pruned task

## How it showed
The tester of the ledger wrote off the four stations that had committed a delivery. The task ended `unconfirmed`, and was pruned. When they came back, it stayed so.

## Cause
Either side may have pruned the task. What written-off stations gave back could replace only a tombstone that had no outcome. And their own tombstones were not looked at.

## Fix
A sealed ledger keeps the row of each `unconfirmed` task that it prunes on a page (`ledger/trip_notes.py`), so the same rule judges a correction before and after the pruning. The task gets a row again, and the stream tells of it.
The sequencer also looks up each of its `unconfirmed` tasks among the tombstones of a closed copy. Such an outcome has no time.

A task that only the written-off have ever known, and have pruned, still reads `written_off`: its tombstone has only a digest of the barcode.

## Test
The last four tests of `tests/ledger/test_receipt_at_the_written_off.py`, and `tests/ledger/test_trip_notes.py`.

## Cost
A ledger that has been sealed keeps up to 4,096 more rows. Other ledgers pay nothing.

## What was tried and failed
Letting only a delivery replace a tombstone left cancellations out. The pages alone did not mend the test of that either, because there it was the written-off that had pruned the task.
