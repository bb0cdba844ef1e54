# 139. A reader stops bare submissions

## How it showed

After a token with only the role `read` had asked for a barcode, its first submission by plain `curl` got 428. Each such read was a write to the station's disk, and over 4,096 of them stopped every bare submission for ten minutes.

## Cause

Every 404 was kept as a refusal (bug 25), whoever had asked.

## Fix

A token that can't write has no late copies. Its 404 only makes stamps stale at the station that it asked, in memory.

## Test

`test_a_404_for_a_reader_touches_no_disk_and_stops_no_submission` in `tests/induct/test_bare_writes.py`, and `test_a_404_stops_a_bare_submission_only_if_its_token_could_have_sent_one` in `tests/client/test_late_and_repeated_requests.py`, with a real station. Both fail without the fix.

## Cost

A program that submits with one token and reads with a weaker one can't settle a bare submission by a 404.

## What was tried and failed

Nothing. A station can't tell a first submission from a late copy, so a 404 either stops both or neither.

## Attempt to break it
Only read. A token that may write still has refusals saved for a read without `induct=` that ends with 200, at each station that was looked at first. That costs a needless 428, and no wrong answer.
