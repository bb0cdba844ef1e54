# 439. A ledger whose move waited for an eject station lost new tasks to one old disk

## How it showed
A tester who attacked the fix of [438](438-half-of-the-witnesses-is-too-few.md) found it, on real processes. A site of one computer grew to five while its first chute was off. A task got 201, the first station was restored from a backup with the newest plan, and the task read 404.

## Cause
Since [bug 4](04-a-grown-site-with-old-plan-files.md), a ledger leaves a small site only once half of every earlier plan's eject stations know of the growth. Until then it went on saving, with the protection that it had. So it did if the added stations stopped before it had moved.

## Fix
A ledger that two disks or two hosts can commit on saves no new task while the plan gives it more (`Placement.falls_short`). A submission waits for the move, so an ordinary growth refuses none for this.
After `answer_s` it gets a 503 that names the stations to start. The station is not ready, so `skerry status` fails. Reads, cancels and parcels on their way go on.

An only replica that is restored meanwhile to before the growth says `lost`, and not 404. The added stations know of a generation that only it can have formed, and it lacks that.

## Test
`test_a_grown_site_loses_no_task_to_one_old_disk_while_its_first_eject_station_is_off` in `tests/site_plan/test_grown_sites.py`, and the four after it. All but the one about an ordinary growth were seen to fail without the fix.
`test_a_ledger_stays_until_half_of_the_earlier_eject_stations_know_of_the_growth` held that such a station is ready, and now holds that it is not.

## Cost
Such a station takes no task until the stations that it names are started, removed or retired. The same holds for a ledger that write-offs have left with two replicas or one, until it has found others.
The checker excuses a 503 during that wait, and after that `lost`. `tests/checker/test_undeliverable.py` holds it to no more.

## What was tried and failed
Nothing was built and undone. Tasks from before the growth are [bug 442](442-tasks-from-before-a-growth.md), which says why the ledger still waits to move.
