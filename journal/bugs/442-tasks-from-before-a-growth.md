# 442. Tasks from before a growth stay on one disk while their ledger waits to move (open)

## How it shows
It is what is left of [439](439-a-move-that-waits-leaves-one-disk.md). A lone station saves a task, and the site grows while its first chute is off. The station is restored from an earlier backup, and the task is lost.
It then says `lost`. It can't tell if the backup is from after the growth, in which case it lacks only what has become of its tasks since. Nor can two stations that are both restored.

## Cause
The task is still where it was saved, under the promise of a site that has no mirror.

## Fix
None yet. **A fix is left to try:** the ledger moves at once, and a page in it holds new tasks back until half of the eject stations have the plan.

## Test
`test_a_task_from_before_the_growth_outlasts_an_old_disk_though_its_ledger_has_not_moved` in `tests/site_plan/test_grown_sites.py`, expected to fail.

## Cost
None.

## What was tried and failed
Three ways were thought through, and none was built.

- **Moving at once, with no hold,** brings [bug 4](04-a-grown-site-with-old-plan-files.md) back. A station that is restored with its old plan, beside the chute that never heard of the growth, answers 404 for new tasks.
- **Moving at once, with the hold,** loses a task that is kept today. That restored station saves one under the old plan, and the moved ledger then outranks it. So a lone replica would also have to set its rows aside, as since [412](412-a-fork-moves-to-new-stations.md).
- **Copies on the added stations, outside the generation,** lack whatever has happened since. A recovery from them would show a delivered parcel as open, with no warning.
