# 503. A carried task was lost if only written-off stations held its row

## How it showed
A tester found it, in the story of [504](504-a-fork-loses-a-task-at-a-restart.md), but the station's disk is emptied again as the cut heals. A task that had read `picked_up` read 404 for good.

## Cause
A ledger whose owner is in service took no open row from a written-off station, since that may never have been committed.

## Fix
A parcel is offered only after its commit, so a row that names a carrier was saved. It is taken as `unconfirmed`, which its receipt corrects (`salvage._take_from_another_line`).

## Test
`test_a_carried_task_of_the_losing_side_is_delivered[empty]` in `tests/ledger/test_set_aside_rows.py`, which was seen to fail without the fix.

## What is left
The row is taken 5 s after it is first offered. The task reads 404 until then, and a carrier that comes to its chute sooner may still be sent to the reject lane.
An open row with no carrier still only makes the ledger say `lost`, if its parcel is not on the belt. To take it would revive refused tasks, as in bug 150. That is part of [bug 6](06-stations-written-off-behind-a-cut.md), and has a test that is expected to fail.
