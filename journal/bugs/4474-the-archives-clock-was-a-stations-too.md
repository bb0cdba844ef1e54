# 4474. The archive's clock was a station's too

## How it showed
It was found by the tester of chutes. The archive ran on the fast one of two computers. A report said 0 delivered and `complete`, as in bug 4261.

## Cause
The first fix of 4261 let the archive's clock break the tie, and so counted that computer twice.

## Fix
Nothing can break such a tie. While the middle two clocks are over 30 s apart, the archive stores outcomes, counts no time as read, and says why.

## Test
`test_a_wrong_clock_is_outvoted_or_else_no_time_counts_as_read`.

## Cost
Reports are incomplete until the clocks are set, and nothing old is deleted meanwhile. A task that the fast station has dated counts at that date.
