# 1125. Stations go on behind the cut after a write-off

It is fixed, except for an owner on another disk that reaches nobody who knows better. That is [open](../../docs/known-issues.md).

## How it showed
A reviewer of the known limits named two cases. An owner on a new disk goes on with the written-off, and saves a repeat again. And the written-off say 404 of a task that was saved without them.

## Cause
Nobody behind the cut knows of the write-off, and they are a quorum of the old volume.

## Fix
A mirror says 404 only once the ledger's owner has answered it, whatever the token and whether or not the read names the station. An owner does not answer stations that it knows to be retired.

A checkpoint of a later volume now proves a loss, so an owner that joins the written-off says `lost`. That alone left a moment open, since running mirrors let a station in before its keepers have answered. So it does not become the sequencer until it has judged their word.

## Test
The first three tests of `tests/ledger/test_write_offs_keep_answers_true.py`. The fuzzer no longer excuses a denial by the written-off.

## Cost
While a station is down, its mirrors answer 503 about any barcode that nobody has, unless the read names another station. Otherwise such a 404 takes one more round trip.
A station that restarts while most of its keepers are silent serves a second later.

## What is left
The owner's keepers may be silent, or have been behind the cut all along. With four written off, the owner on its new disk then hears four running mirrors, and one is silent.
That is just what it hears after one death and one replaced disk, and a restored disk looks like a plain restart. The only refusal is for every start to wait for every station, which ends the promise that one dead station costs only its own belt.
Asking a majority of the site does not help, since five of six stations answer. The fuzzer still excuses this case.
