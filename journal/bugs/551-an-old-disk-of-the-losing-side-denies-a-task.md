# 551. After a fork, a station on an old disk denied a delivered task, and carried it again

## How it showed
A tester who attacked the fix of [540](540-a-fork-loses-a-waiting-tasks-terms.md) found it, on real processes. That fix had caused it. On the losing side a station saved one task, was backed up, and saved and delivered a second. It came back on the backup as the cut healed.
The second task read 404, a repeat got 201, and its parcel was picked up again.

## Cause
An adoption marked no gap if the station had set the parcel's row aside. But those rows may be an old copy, and the adoption was the only sign of a fork.

## Fix
Every adoption by a ledger with mirrors marks a gap again (`HeldLedger._adopt`). The task still gets its terms from the row that was set aside.

## Test
`test_a_station_on_an_old_disk_of_the_losing_side_does_not_deny_a_later_task` in `tests/ledger/test_set_aside_rows.py`, which was seen to fail without the fix. The tester's script passes too.
`test_it_does_say_lost_for_another_task_of_the_same_epoch` in `tests/ledger/test_salvage.py` is again as it was before 540: it had been right.

## Cost
A station that has kept its disk, and has lost nothing, says `lost` until an operator accepts that. It can't tell that its disk is not an old one.

## What is left
With no such parcel on its belt, a station on an old disk has no sign of the fork. And if its belt file is restored too, it offers the parcels on that list until their outcomes have been returned, so one can be picked up again.
Both are older than 540, and part of [bug 6](06-stations-written-off-behind-a-cut.md). The second has a test that is expected to fail, and no fix was tried.
