# 1548. A bare copy that was over ten minutes late was saved

## How it showed
The tester of the answers held a copy for 630 s.

## Cause
The second fix of [1319](1319-a-settled-bare-submission-is-saved.md) had replaced a committed refusal by a memory of ten minutes.

## Fix
The refusal is back, and the memory keeps its entries until they are pushed out.

## Test
`tests/induct/test_recent_writes.py`.

## Cost
See 1319.
