# 442. Tasks from before a growth stay on one disk while their ledger waits to move (open)

## How it shows
It is what is left of [439](439-a-move-that-waits-leaves-one-disk.md). A lone station saves a task, and the site grows while its first chute is off. The station is restored from an earlier backup, and the task is lost.
It then says `lost`. It can't tell if the backup is from after the growth, in which case it lacks only what has become of its tasks since. Nor can two stations that are both restored.
So a task that has ended since the backup, or has even been pruned, reads as open again. That was listed as bug 555 while the fix below was in.

## Cause
The task is still where it was saved, under the promise of a site that has no mirror.

## Fix
None. One was built and undone.

## Test
`test_a_task_from_before_the_growth_outlasts_an_old_disk_though_its_ledger_has_not_moved` in `tests/site_plan/test_grown_sites.py` is expected to fail, as are eleven cases in `tests/site_plan/test_held_growth.py`.
The other cases in that file pass, and hold what a fix must not break.

## Cost
None.

## What was tried and failed
**Commit 11ff23b6 made the ledger wait in its joint generation,** so that the added stations held every row. If the first stations came back from before the growth, the next generation joined the rows of both sides.
It kept the task in the story above. But the restored stations may serve beside the chute that never heard of the growth, so the ledger could now fork. A tester showed four new bugs on real processes:

- [556](556-a-write-off-drops-a-restored-stations-tasks.md): a write-off of one station dropped the tasks that the restored stations had saved.
- [557](557-a-merge-lets-the-earlier-answer-win.md): the join let the earlier of two answers win.
- [558](558-a-held-ledger-keeps-a-retired-member.md): the ledger kept a retired member, so one more death stopped it.
- [559](559-an-undone-growth-refuses-tasks.md): a site whose growth was undone refused tasks.

It also left two stories of this bug unmended. A pruned task still came back. Leaving out the restored rows below the grown ledger's horizon stopped that, but lost a task that had been saved since.
And if the restored station pruned in a higher epoch, its horizon outlived the join and removed the tasks from before the growth after all. The tester suspected that, and a test on virtual time showed it.
The checker had been loosened for the fix, so that one lost disk in the joint generation of a growth excused every later 503.

No repair of 556 or 557 was built, since each needs something new on the disks. A generation would have to record that it was held, and a row what it was when the two sides parted.
The old bug is the lesser one, since it loses only tasks that were never promised a mirror. So the whole fix was undone, with its changes to the checker and to four tests. It was in no release.

Three other ways were thought through, and not built.

- **Moving at once, with no hold,** brings [bug 4](04-a-grown-site-with-old-plan-files.md) back. A station that is restored with its old plan, beside the chute that never heard of the growth, answers 404 for new tasks.
- **Moving at once, with a page that holds new tasks back,** loses a task that is kept today. That restored station saves one under the old plan, and the moved ledger then outranks it. So a lone replica would also have to set its rows aside, as since [412](412-a-fork-moves-to-new-stations.md), and that join would have to avoid 557.
- **Copies on the added stations, outside the generation,** lack whatever has happened since. A recovery from them would show a delivered parcel as open, with no warning.

## Since version 0.3.0
`plan apply` now refuses a growth without its witnesses, and calls none done before the ledgers have moved. What is left is a limit, and no longer an open bug: see [136](../136-small-sites-are-safe-by-default.md).
