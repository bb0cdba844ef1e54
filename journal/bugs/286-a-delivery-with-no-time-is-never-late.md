# 286. A delivery with no time was never counted as late

## How it showed
`skerry_missed_cutoffs_total` did not count a delivery that only its carrier had reported. If it was the first outcome since the station's start, no counter had it.

## Cause
A missing `ended_at` was taken for 0.

## Fix
Such a delivery is late if its cutoff has passed when it is counted. Its pickup says whether it came after the start.

## Test
`tests/runtime/test_operations_metrics.py`, which fails without the fix.

## Cost
One that was in time counts as late if its cutoff falls before the next scrape. One that was picked up before the start, and is the first to end after it, is still not counted.

## What was tried and failed
Nothing.
