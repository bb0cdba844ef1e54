# 415. Undoing a growth ends in `lost`

Open. It is the cost of the fix of [bug 262](262-nobody-is-left-to-vouch-for-old-disks.md).

## How it showed
A tester found it on real processes. A station was added to a site of one, and to one of two. It never started, and was taken out again, for which the commands leave only `retire --accept-loss`.
The first stations then said `lost`, and took no task until the loss was accepted. No saved task was missing. Sites of three and four went on serving.

## Cause
The first stations restart for the growth, and wait for the newcomer, which may hold a later generation. Once it is written off, nobody is left to vouch for their disks (`Proposer._hides_a_write_off`).

## Can it be told from bug 262?
Not by the induct stations. In that story the newcomer ran and saved tasks, and the first stations were then restored from a backup. Take that backup at the moment when they had the new plan, and the newcomer had not yet started.
Their disks, their plan and the write-off are then the same in both stories, and the newcomer is silent in both. No note on those disks can help, since the backup would have it too. In one story tasks are gone, so `lost` is the only answer that is safe in both.

It takes a witness that was not restored. The operator is one, and `accept-loss` is how they say so. The eject stations could be another, if a grown ledger saved nothing until most of them had noted its generation.
That would be a new step in the protocol, and was not built.

## Test
`tests/ledger/test_undone_growth.py`, an expected failure at both sizes. [The runbook](../../docs/changes.md#remove-or-move-a-node) says what to do.

## What was tried and failed
No fix was tried, for the reason above.

## Since version 0.3.0
The refusal stays, and its test now asserts it. What is left is a limit, and no longer an open bug: see [136](../136-small-sites-are-safe-by-default.md).
