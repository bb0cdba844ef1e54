# 263. A station on a new disk saved tasks with written-off stations (partly fixed)

## How it showed
A station in service got a new disk behind a cut, where its written-off mirrors still ran. It knew of no retirement, and saved and cancelled a task with them. It restarted, the cut healed, and the task read 404.

## Cause
Its other mirrors had gone on with the ledger, and their generation won. Nothing was taken back, by the rule that a living owner lacks no task.

## Fix
A damaged ledger takes back such a task if it has a certain outcome. For an open row from after the damage, it says `lost`.

## Test
The last two tests of `tests/ledger/test_salvage.py`, which fail without the fix. What is left has a test in `tests/ledger/test_open_losses.py`.

## Cost
The key of a written-off station can add ended tasks to a living owner's damaged ledger, or make it say `lost`, until the plan removes that station.

## What was tried and failed
A row that kept its serial was ahead of the owner's numbers. Once it had been pruned, the owner could save nothing. It now gets a serial that is not ahead.
With only three of six written off, the ledger is never marked as damaged, and the task is still lost. Taking rows into any ledger would let a written-off station's key add outcomes to all of them, so that was not done.

## Attempt to break it
A task that was taken back replaced a saved one (bug 284, fixed), and a ledger that lacked nothing said `lost` (bug 285, open).
