# 1319. A settled bare submission is saved

## How it showed

The tester of the promises found it. A bare submission of attempt 2 was held up. A cancel of the barcode answered about attempt 1, so the client took the tote to another station. The copy then came, and was saved.

## Cause

A late copy must not undo an answer. An answer about the newest attempt says that no higher one is saved, but only a 404, 422 or 429 stopped bare copies.

## Fix

A station remembers the last 4,096 barcodes about which it has answered a change or a repeat, whatever attempt that named (`induct/saving/recent_writes.py`). A bare submission of such a barcode's next attempt gets 428. The table is in memory, so for half an hour after a start that holds for every barcode which has a task or a tombstone. A change that names no attempt also commits a refusal, since its answer says that there is no newer one.

A 201 does not count. A bare submission that follows the 201 of a lower attempt is the ordinary next use of a tote, and a first submission by plain `curl` is promised to work.

## Test

`tests/induct/test_recent_writes.py`. A test in `test_tombstones.py` had demanded that a bare next attempt be saved right after a write's 410, which is this bug. It now demands 428 first.

## Cost

A bare client that uses a barcode again after such an answer pays a second round trip. A change that names no attempt takes one more commit. The table has up to 4,096 entries.

## What was tried and failed

The first fix committed a refusal before each change that named no attempt. It missed the other writes, and covering those in that way would have added a commit to every cancel.

A memory of ten minutes in place of that refusal was too short: the tester of the answers held a copy for longer, as TCP can (bug 1548).
