# 4340. A seal dropped a task that had just been saved

## How it showed
This is the part of bug 1126 that lies within the failure bound. Two stations of three die at the instant of a 201, and are written off. The task was then in no list and had no outcome, and read 410.

## Cause
The survivor held the row, but had not heard of its commit. A seal drops such a row, since the written-off may have dropped it too, and denied the task.

## Fix
They can only drop it in a later generation. If the survivors still work in the latest one, and no quorum can do without them, there is none. The seal then ends the task `unconfirmed` (`cannot_be_denied` in `ledger/volumes.py`).

## Test
`test_a_task_is_listed_and_gets_an_outcome_if_stations_die_at_the_instant_of_its_201` in `tests/ledger/test_final_outcomes.py`.

## Cost
A task whose submission got 503 may read `unconfirmed` after such a seal, where it read 410.

## What is left
If a whole quorum is written off, the survivors may never have had the row (`test_survivors_that_cannot_know_of_a_task_say_lost_and_never_deny_it`).
If the survivors restart at that instant too, they can't prove that their disks are current, and the task reads 410. A second commit before every 201 would close that, and would double the time of a save.
