# 1431. A slow keeper drowned in checkpoints

## How it showed
The tester of the checkpoints gave one eject station a disk whose syncs took 200 ms or more. It unloaded nothing under load, and the whole fleet queued there. The fix of bug 1127 had brought that in.

## Cause
Each checkpoint was a sync in the eject station's only loop, with no bound on their rate. Permits waited behind those until they were withdrawn.

## Fix
After a sync of over 50 ms the store rests for eight times the excess, and 10 s at most. It then writes all ledgers' checkpoints in one commit.

## Test
`test_a_slow_keeper_spends_little_of_its_time_on_checkpoints` in `tests/ledger/test_checkpoints.py`, which was seen to fail without the fix.

## Cost
A slow keeper lags by its rest. If most keepers of a small ledger are slow, a commit waits for them for 1 s and then goes on, as if they were silent.

## What was tried and failed
Sending a keeper nothing new until it had stored the last still left six ledgers a sync a second each. It also made a lone station's save wait for a third sync.
