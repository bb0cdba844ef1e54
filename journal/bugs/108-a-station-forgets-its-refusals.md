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

## Attempt to break it

The pages were filled to their bound of 65,536 digests, and the station then caught up on an empty disk. It served again, and its list, stream and status showed no page. A steady flood held 429s up: see bug 246.

For what is left, a lone station was made to answer 428 to every bare write for ten minutes after each start but its first (one more condition in `HeldLedger._take_over`). That would cover an old disk, and the README's examples, which are first starts, would not notice it. But a first submission by plain `curl` then fails for ten minutes after every ordinary restart, which breaks a promise, and `test_thousands_of_404s_stop_no_other_submission_even_after_a_restart` fails. An old disk holds just what a good one once held, so no rule of the station's own keeps both promises. The rule was not kept, since such a station on an old disk loses saved tasks too. It would not help an empty disk, which looks like a first start.

A 404 for a token that can only read is not committed, so a writer's late bare copy can save that task afterwards (`test_a_404_for_a_reader_touches_no_disk_and_stops_no_submission`). The promise is to the client that sent the copy, and integration.md says that such a read settles nothing.

## Since version 0.3.0
A site of one induct station is now made only with `--accept single-copy`. What is left is a limit, and no longer an open bug: see [136](../136-small-sites-are-safe-by-default.md).
