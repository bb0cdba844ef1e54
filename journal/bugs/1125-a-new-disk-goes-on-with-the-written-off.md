# 1125. Stations go on behind the cut after a write-off

It is fixed, except where no node in reach knows better. That is [open](../../docs/known-issues.md).

## How it showed
A reviewer of the known limits named two cases. An owner on a new disk goes on with the written-off, and saves a repeat again. And the written-off say 404 of a task that was saved without them.

## Cause
Nobody behind the cut knows of the write-off, and they are a quorum of the old volume.

## Fix
A mirror says 404 only once the ledger's owner, or else all its keepers, have said that they know of no later volume.

A checkpoint of a later volume now proves a loss, so an owner that joins the written-off says `lost`. That alone left a moment open, since running mirrors let a station in before its keepers have answered. So it does not become the sequencer until it has judged their word.

A sealed ledger saves no task until one of its keepers has stored the new volume, or an operator has confirmed the plan. Otherwise they would all let the written-off say 404.

## Test
The first four tests of `tests/ledger/test_write_offs_keep_answers_true.py`. The fuzzer reads as a writer does, and no longer excuses a denial by the written-off.

The fix shifted a random history of `tests/ledger/test_group_commit.py`, in which a mirror then announced a committed value that it had written only as part of a later one. The test wrongly called that unwritten. It now accepts it if a commit quorum has that value, and the sender the later one.

## Cost
A mirror's 404 takes one more round trip, and 0.2 s more while the owner is down. While a keeper is down too, the answer is 503.
A station that restarts while most of its keepers are silent serves a second later. A sealed ledger needs one keeper after each start.

## What was tried and failed
At first a mirror never said 404 without the owner. One dead station then turned its neighbours' 404s and 410s into 503s (bug 1542), which broke the audit's promise C16, that mirrors answer reads.

## What is left
The owner's keepers may be silent, or have been behind the cut all along. With four written off, the owner on its new disk then hears four running mirrors, and one is silent.
That is just what it hears after one death and one replaced disk, and a restored disk looks like a plain restart. The only refusal is for every start to wait for every station, which ends the promise that one dead station costs only its own belt.
Asking a majority of the site does not help, since five of six stations answer. The fuzzer still excuses this case.
