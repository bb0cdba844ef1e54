# 4013. A delivery was in neither shift's report

## How it showed
It was found by the tester of records. A chute's station was killed in a drop just after a change of shift. Both shifts' reports said `complete`, and neither counted the parcel. With random kills, 19 of 154 complete reports had other totals later.

## Cause
A delivery with no time was filed under its pickup, and a late receipt under its true time. Both lay in a period that the archive had already called complete.

## Fix
A task is filed no earlier than the last time at which its ledger was read to its end, and no later than now (`row_of`). That also covers a station with a wrong clock.

Holding the complete time back to the oldest open pickup was the other option. One jammed robot would then have kept every report incomplete.

## Test
`tests/archive/test_true_figures.py`, under this number.

## Cost
Such a delivery counts in the shift in which the stations learnt of it. A correction of `unconfirmed` still moves its task out of the earlier report.
