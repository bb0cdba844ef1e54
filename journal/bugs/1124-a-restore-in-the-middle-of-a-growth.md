# 1124. A restore in the middle of a growth

## How it showed
A reviewer found it among the limits that the pages admitted. The first stations of a growing site were restored before their ledgers had moved. A saved task read 404, or a cancel was undone, and nobody said `lost`.

## Cause and fix
The added stations held nothing of those ledgers yet, so nobody knew how far they had come. The eject stations now do ([bug 1127](1127-a-single-copy-went-back-in-silence.md), which has the cost and what failed).
Those that a plan adds are given the checkpoint at once, without waiting for another commit.

## Test
Both stories of `tests/site_plan/test_restores_in_a_growth.py`.
