# 150. A written-off mirror gave back a task that had been refused (partly fixed)

## How it showed
A row reached one mirror, which then went off. Its station got a new disk, and answered 429 for that task. Later both were written off. The mirror returned, and the task read `undeliverable`.

## Cause
The sequencer took any row that it lacked, though a row on one disk may never have been committed.

## Fix
An epoch begins with all that was committed before it. So the sequencer takes no new row from before the epoch in which its gap arose.

For the same reason, a station that has given back all its rows fills the gap up to its own epoch, and the header then says so. The sequencer waits 5 s for others to return, and hears those with the latest epoch first.
One that falls silent half way holds nobody up.

## Test
`test_a_task_that_was_refused_is_not_revived_from_a_mirror_that_was_off` and `test_a_task_that_was_refused_behind_a_cut_is_not_revived` in `tests/ledger/test_salvage.py`. The second was expected to fail before. What is left has a test in `tests/ledger/test_open_losses.py`.

## Cost
Rows are taken back 5 s later, and `Salvage` has a new field. A ledger that has had two gaps takes back only the tasks of the later. If the first was accepted in the very epoch of the second, it takes back none from that epoch.

## What was tried and failed
If the replicas that are left were cut off before the station lost its disk, and the stale mirror returns alone, its row is from the latest epoch that they know of. To them it looks like a task that was saved
behind the cut and is held by that mirror alone. Leaving such rows out would lose saved tasks, which is worse than an `unconfirmed` for a parcel that was never picked up.

## Attempt to break it
The random stories of [6](06-stations-written-off-behind-a-cut.md) lost no saved task to the new order, but had no refusals. Without the wait of 5 s, two of the three cases of its test fail.

## Why what is left can't be fixed
Take two histories. In both, one replica is cut off, a mirror writes the row and goes off, and the other four are later written off and never return. In between:

1. The other mirrors get the row, and the client is told that the task is saved.
2. The station loses its disk, and the client gets 429.

`test_the_disks_that_are_left_in_bug_150_are_the_same_as_if_the_task_had_been_saved` in `tests/ledger/test_open_losses.py` runs both, and finds the two disks that are left equal byte for byte. So any rule gives one answer in both.
A 404 loses a saved task, a 503 for good leaves it with no outcome, and `unconfirmed` revives a refused one. Writing down on each mirror that a row is committed would not help, since this mirror went off before that.
The last answer does the least harm, because the parcel is never picked up, and it stays. The bug stays in the known issues.
