# 377. A barcode that read `delivered` went back to an older attempt

## How it showed
A tester who followed up the others' leads found it, on real processes. A robot died with attempt 1, and attempt 2 was delivered first. Once that was pruned, the barcode read `picked_up`, and then `carrier_lost`.

## Cause
Rows are pruned in the order of their outcomes, and a read gives the highest attempt that is left.

## Fix
A row stays for as long as a lower attempt of its barcode does. It is moved out of the horizon's way as an open row is.

## Test
`test_a_barcode_never_reads_as_an_older_attempt_because_its_newest_was_pruned` in `tests/induct/test_identity.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
Such a row is kept for longer than `retention_s`.

## What was tried and failed
Nothing.
