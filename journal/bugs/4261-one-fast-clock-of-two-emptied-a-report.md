# 4261. One fast clock of two emptied a report

## How it showed
It was found by the tester of defaults and records. One of two stations was an hour fast. The other's deliveries were filed an hour ahead, and their period's report said 0 and `complete`.

## Cause
The fix of 4014 took the later of the middle two clocks.

## Fix
The archive's own clock decides between the middle two. So it takes two wrong clocks to mislead it.

## Test
`test_one_wrong_clock_is_outvoted` in `tests/archive/test_true_figures.py`.

## Cost
None.
