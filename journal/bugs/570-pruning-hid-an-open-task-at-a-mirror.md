# 570. A mirror answered 404 for a waiting task, or listed the tasks without it, as the station pruned

## How it showed
A tester found it on real processes. One mirror of six replicas reached only two others. A task had been open for longer than `retention_s`, and had just changed, so a read or a list at that mirror waited for the commit.
Meanwhile the station renewed the row and moved the horizon. The request then got 404, or a list without the task.

## Cause
The mirror had missed the renewal, so it dropped the open row at its old position when another read brought it the horizon. The waiting request went on with the evidence that it had gathered before.

`Delivery._start` had the same gap, between its probe and the answers to that, and in every later wait. It could refuse a permit, acknowledge a report that it had not saved, or tell a carrier that its task had ended.

## Fix
`Evidence` begins again when the horizon moves, and ignores the answers to earlier probes. A renewal is committed before the horizon passes the old position, so a read quorum that is asked afterwards has it.

`Delivery` gives no answer if the row is missing and the horizon has moved since it asked, or if the row goes while the request waits. Eject stations and robots ask again.

## Test
`TestAnOpenTaskIsRenewed` in `tests/induct/test_pruning_at_mirrors.py`. Its four cases were seen to fail without the fix.

## Cost
One more round trip for a request that is waiting when its ledger is pruned.

## What was tried and failed
Nothing.
