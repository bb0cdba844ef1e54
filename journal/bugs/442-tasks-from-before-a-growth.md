# 442. Tasks from before a growth stayed on one disk while their ledger waited to move

## How it showed
It is what was left of [439](439-a-move-that-waits-leaves-one-disk.md). A lone station saved a task, and the site grew while its first chute was off. The station was restored from an earlier backup, and the task was lost.
It then said `lost`. It couldn't tell if the backup was from after the growth, in which case it lacked only what had become of its tasks since. Nor could two stations that were both restored.

## Cause
The task was still where it had been saved, under the promise of a site that has no mirror.

## Fix
A move has two steps, and the wait for the eject stations now comes between them. So the ledger waits in its joint generation, in which every commit also needs a quorum of the new replicas.
That generation is itself the mark that holds new tasks back, so there is no new page, field or message.

- A first station that comes back empty, or on a disk from after the growth, catches up with no operator.
- If all of them come back from before the growth, they may have served again beside the chute that never heard of it. So the next generation has the rows of both sides (`ledger/restored_rows.py`), and the station says `lost`.
  The restored side's outcomes get new cursors, and neither side's pruning removes the other's rows.

## Test
`test_a_task_from_before_the_growth_outlasts_an_old_disk_though_its_ledger_has_not_moved` in `tests/site_plan/test_grown_sites.py`, and `tests/site_plan/test_held_growth.py`.
Nine cases of the latter were seen to fail without the fix. Four others pass either way, and hold what the fix must not lose. The tester's script for 439 was run again on real processes.

Four older tests have changed. Two held that the ledger has no new replica during the wait, and now hold that it has not dropped the old ones. One expected 503 for the lost task, and now expects it for an unknown one.
In the fourth, the 503 names the same stopped stations in other words. The checker's two excuses for this wait now apply to the joint generation too.

## Cost
During the wait, reads, changes and unloadings need a quorum of the added stations, as they do after the move. The replicas can't change until the wait is over, so a dead one is not replaced.
A submission during an ordinary growth waits for the move's second step as well.

## What is left
- The copy is made only once enough of the added stations have started for two disks or hosts to be no quorum. Until then the tasks have the protection that they were saved with.
- A pruned task can come back from the old disk, as it could before. That is [bug 555](555-a-restored-station-brings-a-pruned-task-back.md).
- If both sides have saved the same barcode and attempt, the row with the higher serial stands for both. If they have ended one task differently, the join picks the outcome.

## What was tried and failed
Nothing was built and undone. Three other ways were thought through.

- **Moving at once, with no hold,** brings [bug 4](04-a-grown-site-with-old-plan-files.md) back. A station that is restored with its old plan, beside the chute that never heard of the growth, answers 404 for new tasks.
- **Moving at once, with a page that holds new tasks back,** loses a task that the restored station saves under the old plan, since the moved ledger outranks it.
- **Copies on the added stations, outside the generation,** lack whatever has happened since.
