# 4021. A batch saved the report's apostrophe

## How it showed
It was found by the tester of records. A file made from `skerry report --exceptions` saved the barcode `'007`.

## Cause
`skerry batch` knew `="007"`, and not the apostrophe.

## Fix
A barcode that begins with an apostrophe is refused, in quotes or not, since the report quotes its cells. `="'007"` says that the apostrophe is meant.

## Test
`tests/client/test_batches.py`, under this number.

## Cost
A file with barcodes that really begin so has to be changed.
