# 445. A barcode read as an older attempt if a renewal was lost with a disk

## How it showed
The entry of [435](435-pruning-falls-behind.md) suspected it, and a test showed it. A lower attempt ended after a higher one, and its station lost its disk before the higher one's renewal had reached a mirror. The ledger was nearly full, and pruned only the higher one.

## Cause
The outcome and the renewals are separate rows, so one can be committed without the others.

## Fix
A row is not pruned while a lower attempt of its barcode has a later position. It is renewed instead.

## Test
`test_nor_because_its_renewal_was_lost_with_the_sequencer_s_disk` in `tests/induct/test_identity.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.
