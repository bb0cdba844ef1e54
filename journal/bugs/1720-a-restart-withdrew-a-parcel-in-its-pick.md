# 1720. A restart withdrew a parcel that was being picked

## How it showed
A campaign found it, with seed 140745139 at commit 5e405653. Seed 140002021 shows the same at 255bcec1. A station came back without its belt's file within a lift.
The vehicle lifted nothing, and the task ended `unconfirmed` with its parcel on the belt.

## Cause
A belt's file may be old, so only the ledger knows which loadings have been ordered. But at its start the belt withdrew every parcel that its file or its scanner listed as waiting.

## Fix
It does that only once the ledger is back, and spares each parcel whose row has a carrier (`induct/loading/belt_list.py`). The station then resumes that loading, or diverts the parcel, which withdraws it first.
A parcel that the scanner misses at that moment is still withdrawn, since nothing else would ever close its gate.

## Test
`test_a_station_whose_belt_file_is_old_withdraws_no_parcel_that_is_being_picked` fails without the fix.

## Cost
A parcel that a crash has left presented stays so until the ledger has recovered. No vehicle has been told to lift it.

## What was tried and failed
Nothing failed.
