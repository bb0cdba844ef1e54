# 1125. Stations go on behind the cut after a write-off

The 404 of the written-off is fixed. The owner on another disk is [open](../../docs/known-issues.md).

## How it showed
A reviewer of the known limits named two cases. An owner on a new disk goes on with the written-off, and saves a repeat again. And the written-off say 404 of a task that was saved without them.

## Cause
Nobody behind the cut knows of the write-off, and they are a quorum of the old volume.

## Fix
A mirror says 404 only once the ledger's owner has answered it, whatever the token and whether or not the read names the station. An owner does not answer stations that it knows to be retired.

## Test
`test_the_written_off_do_not_deny_a_task_that_was_saved_without_them` in `tests/ledger/test_write_offs_keep_answers_true.py`. The fuzzer no longer excuses that denial.

## Cost
While a station is down, its mirrors answer 503 about any barcode that nobody has, unless the read names another station. Otherwise such a 404 takes one more round trip.

## What is left
Asking a majority of the site does not help, since four of six stations are behind the cut. With four written off, the owner on its new disk hears four running mirrors, and one is silent.
That is just what it hears after one death and one replaced disk, which the promises say it must bear. The eject stations could store write-offs, and tell whoever reaches them.
