# 1519. A batch saved rounded barcodes in other spellings

## How it showed
The tester of the clients submitted `3.40123451234568E+017` and `3.40123451234568e+17`. Two parcels became one task, with status 0. A zone of `+0175` was also read as +02:15.

## Cause
The patterns knew only a capital E with two digits, and any two digits for a zone's minutes.

## Fix
Both spellings are refused, and so are minutes above 59, as RFC 3339 has it.

## Test
Two tests in `tests/client/test_batches.py`, which fail without the fix.

## Cost
A barcode such as `7e+123` has to be quoted.
