# 601. Two parcels with one cutoff stayed tied with the rest of their burst

## How it showed
A tester who attacked the fix of 584 found it, on real processes. Both led by 39 s, and left last of six.

## Cause
That fix gave a new rank only to a parcel that would then be clear of every other.

## Fix
It is enough that it would be clear of one that it is tied with.

## Test
`test_so_do_two_that_have_the_same_cutoff` in `tests/induct/test_handover.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.
