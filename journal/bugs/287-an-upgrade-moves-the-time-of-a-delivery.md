# 287. An upgrade can move the time of a delivery (open)

## How it showed
A mirror's disk was given the row that an earlier release could leave there: delivered, not yet numbered, and with the mirror's own time. After its restart the task's `ended_at` was that time. On real sites of one and three stations that were upgraded in step, no time changed.

## Cause
The join of two deliveries keeps the later time (bug 115). The earlier release kept that of the numbered one.

## Fix
None: it is [open](../../README.md#known-issues).

## Test
The last test of `tests/induct/test_quorum_read.py`.

## Cost
None.

## What was tried and failed
Nothing was built. A join that prefers the numbered time unless it is missing is not associative, and the ledger rests on that.
