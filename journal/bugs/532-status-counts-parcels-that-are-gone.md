# 532. A restored lone station counted as waiting parcels that it knew to be gone

## How it showed
A tester who attacked the fix of 495 found it, on real processes. `skerry status` said `2 of 16 waiting` of an empty belt.

## Cause
`Readiness.health` went by the rows, which were older than the roll call.

## Fix
Such a parcel counts as carried, until its receipt comes or it is given up. `skerry status` lists no problem for it meanwhile, as for any carried parcel.

The runbook also said to wait for `0 waiting`, which the command never prints. It now quotes the real words.

## Test
`test_nor_does_it_count_such_a_parcel_as_waiting` in `tests/runtime/test_transfers.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.
