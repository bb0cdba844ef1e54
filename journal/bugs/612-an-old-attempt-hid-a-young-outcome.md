# 612. A mirror with no quorum refused a young outcome whose earlier attempt was old

## How it showed
A tester who attacked the fix of 571 found it, on real processes. The read got 503.

## Cause
That fix asked that every attempt in the answer be within its retention.

## Fix
Only the named one has to be. While it is kept, no lower attempt can be saved anew.

## Test
`test_and_a_young_one_whatever_the_age_of_its_earlier_attempts` in `tests/induct/test_pruning_at_mirrors.py`, which was seen to fail without the fix. The tester's script was not run again.

## Cost
None.

## What was tried and failed
Nothing.
