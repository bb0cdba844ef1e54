# 4017. A report called a punctual parcel late

## How it showed
It was found by the tester of records. A delivery with no time was archived after its cutoff, and counted as late.

## Cause
The time at which it was archived stood in for that of the delivery. It is only an upper bound.

## Fix
Such a delivery is late if its pickup was, and punctual if it was archived in time. Otherwise it is counted apart, as `maybe_late`.

## Test
`tests/archive/test_true_figures.py`, under this number.

## Cost
None.
