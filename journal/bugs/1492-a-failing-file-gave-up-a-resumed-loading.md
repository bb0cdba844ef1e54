# 1492. A failing belt file gave up a loading that was resumed

## How it showed
The fuzzer found it. A station came back with no files, and the first write of its belt's file failed. The parcel was diverted, and ended `unconfirmed`.

## Cause
Only a new loading has to be in that file before it goes on. One that is resumed is in the ledger already.

## Fix
It goes on, and the file is written when it can be.

## Test
`test_so_does_one_whose_new_belt_file_fails_at_first`.

## Cost
None.

## What was tried and failed
Nothing failed.
