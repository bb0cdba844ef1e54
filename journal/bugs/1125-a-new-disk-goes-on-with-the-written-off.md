# 1125. Stations go on behind the cut after a write-off

This bug is [open](../../docs/known-issues.md).

## How it showed
A reviewer of the known limits named two cases. An owner on a new disk goes on with the written-off, and saves a repeat again. And the written-off say 404 of a task that was saved without them.

## Cause
Nobody behind the cut knows of the write-off, and they are a quorum of the old volume.

## What was considered
Nothing was built. Asking a majority of the site does not help: in both cases four of six stations are behind the cut.

- With four written off, the owner on its new disk hears four running mirrors, and one is silent. That is just what it hears after one death and one replaced disk, which the promises say it must bear.
- With five written off, they hear everybody but the owner. That is just what they hear when the owner is dead, and its mirrors then have to answer for it.

So a full refusal means that a replaced disk waits for every station, and that no mirror ever says 404 without the owner. Both give up a promise about one dead station.
What is left to try is narrower. An owner on a new disk could wait for five of six, which ends the case of three that are written off. And the eject stations could store write-offs, and tell whoever reaches them.
