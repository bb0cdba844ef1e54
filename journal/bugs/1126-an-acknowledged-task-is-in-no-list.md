# 1126. An acknowledged task is in no list after a write-off

## How it showed
The audit's story `accept-loss` cut off four of six stations 0.04 to 0.09 s after four tasks were acknowledged, and wrote them off. The two survivors held the rows, but answered 410 `written_off` and listed none.

## Cause
A seal keeps only what is known to be committed. The client was told of the commit at once, and the mirrors up to a second later.

## Fix
The owner announces a new task's commit in the turn in which it answers the client (`Replication._count`).

## What no fix can reach
The window is now the way of one message, and it can't be closed. In one history the four commit a task, the client gets 201, and the cut loses every message to the other two. In another, no such task was ever submitted. The survivors are the same in both, so they can't list it.
They already refuse to deny it: the answer is 410 or 503. The only earlier refusal is to acknowledge nothing until all six know, which would let any one dead station stop the ledger.
Survivors that lose power within 2 s of the announcement forget it too.

Listing every row that the survivors hold was considered. That is the planted bug `COPY_UNCOMMITTED` of `tests/ledger/volume_model.py`, in which a task is both refused and shown.

## Test
`test_a_sealed_ledger_keeps_an_acknowledged_task_that_its_survivors_hold` in `tests/ledger/test_write_offs_keep_answers_true.py`.
The test before it runs the two histories, and shows that the survivors' disks are the same byte for byte.

## What failed
A retirement or evacuation that was asked for in the very instant of a crash then heard the announcement, and was refused. A message in a request's first 10 ms no longer counts as a sign of life.

## Cost
At most five more datagrams for each save, and no sync that the answer waits for.
