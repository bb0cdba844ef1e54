# 1304. A restored lone station named a robot that never had the parcel

## How it showed
The site audit found it, as a failure of its promise C8.

## Cause
The backup's row had a robot whose loading was called off later. Rows join to the lower of two carriers, so the receipt's true one could lose.

## Fix
Such a receipt counts as a call-off. The fix comes from [the work that CI refused](../470-taking-over-refused-work.md).

## Test
`tests/runtime/test_carrier_after_a_restore.py`.

## Cost
None.
