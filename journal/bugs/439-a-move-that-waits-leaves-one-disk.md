# 439. A ledger whose move waits for an eject station loses tasks to one old disk (open)

## How it showed
A tester who attacked the fix of [438](438-half-of-the-witnesses-is-too-few.md) found it, on real processes. A site of one computer grew to five while its first chute was off. A task got 201, the first station was restored from a backup with the newest plan, and the task read 404.

## Cause
Since [bug 4](04-a-grown-site-with-old-plan-files.md), a ledger leaves a small site only once half of every earlier plan's eject stations know of the growth. Until then it goes on saving, with the protection that it had.

## Fix
None yet. **A fix is left to try:** such a ledger could save nothing until it has moved. `plan apply` could also refuse the growth while those eject stations are silent.

## Test
`test_a_grown_site_loses_no_task_to_one_old_disk_while_its_first_eject_station_is_off` in `tests/site_plan/test_grown_sites.py`, expected to fail.

## Cost
None.

## What was tried and failed
Nothing was tried.
