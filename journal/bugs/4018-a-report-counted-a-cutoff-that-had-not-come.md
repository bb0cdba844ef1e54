# 4018. A report counted a cutoff that had not come

## How it showed
It was found by the tester who ran a shift by the manual. A parcel ended `chute_full`, was submitted again, and was delivered a day before its cutoff. The report counted a missed cutoff.

## Cause
Every undeliverable task with a cutoff counted.

## Fix
It counts only if its cutoff has come by the period's end, and no later task of that barcode has taken its place by then. Nothing after the period decides, so a complete report stays as it is.

The stations' `skerry_missed_cutoffs_total` still counts every such task at once, as its help text says. It feeds an alert, which has to come while there is time to act.

## Test
`tests/archive/test_true_figures.py`, under this number. The fixed archive of `test_reading.py` has such a task, so its expected count fell from 2 to 1.

## Cost
A parcel that is given up in one shift, with a cutoff in the next, is listed as undeliverable in the first, and as a missed cutoff in neither.
