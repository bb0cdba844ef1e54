# 4264. A batch saved the report's apostrophe in a destination

## How it showed
It was found by the tester of defaults and records. A destination from a report was saved as `'10-LEEDS`, and `prioritise` then missed its parcel.

## Cause
The fix of 4021 looked only at the barcode.

## Fix
Every cell is checked.

## Test
The test of 4021 has a destination too.

## Cost
None.
