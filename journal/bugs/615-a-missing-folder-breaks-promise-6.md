# 615. The checker can call promise 6 broken if machines' folders are missing (open)

## How it showed
A tester found it with six machines' processes on one computer. With three of six folders, it took four 503s in a split for needless. With all six it found none.

## Cause
Only a machine's own folder says whom it could not reach.

## Fix
None yet. **A fix is left to try:** such a machine could count as cut off from those that say they lost it. That widens an excuse, so it needs a second reader.

## Test
`test_a_machine_whose_folder_is_missing_is_still_known_to_have_been_cut_off` in `tests/cluster/test_history_merge.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was tried, for lack of time.
