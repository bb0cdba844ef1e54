# 108. A station forgets its refusals

## How it showed

A station answered 429 or 404, and came back on an empty or old disk, or restarted after its disk had been full. A late copy of the submission, with no stamp, was then saved.

## Cause

A refusal was kept on one disk, and was told even if that write had failed.

## Fix

A refusal is committed in the ledger before it is told. Digests of the barcodes are on pages, which are ordinary rows to the replication, so none of its rules changed. A station that finds parcels that its ledger lacks, or a gap, gives 428 to every bare write for ten minutes.

What is left is a site's only station on an old disk, or on an empty one with an empty belt. Its state is then that of an ordinary start, or of a first one, after which plain `curl` has to work.

## Test

In `tests/induct/test_bare_writes.py`: `test_a_429_stays_true_though_the_station_loses_its_disk` and the five after it. The last of them shows what is left, and is expected to fail.

## Cost

The first 429, 404 or 422 about a barcode takes a commit, unless the token can only read. A station that can't save answers 503 in its place. A ledger has up to 1,025 more rows. Refusals that an earlier release kept on the disk are not read.

## What was tried and failed

At first a read without `induct=` committed its own station's 404 before it looked among the mirrored tasks, so a saved task got 503 while that station could not commit. `test_a_day_at_three_stations` found that. It now looks first.

A 428 for every bare submission after any loss of a disk would be simpler, and would stop first submissions on a site that has all the evidence.
