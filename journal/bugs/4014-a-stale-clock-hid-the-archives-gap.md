# 4014. A stale clock hid the archive's gap

## How it showed
It was found by the tester of records. The archive's computer booted with the time at which it had gone down. It recorded a gap of a second, and a report of the missed time said 0 delivered and `complete`.

## Cause
Gaps and the time read went by the archive's clock, and reports by the stations'.

## Fix
Each round takes the time from the stations, as the middle one of the clocks in the survey that it already made. The archive's own date is used for nothing but its log.

## Test
`tests/archive/test_true_figures.py`, under this number.

## Cost
None, since there is no further request.
