# 556. A write-off dropped the tasks that restored stations had saved

## How it showed
A tester found it on real processes, in the fix of [442](442-tasks-from-before-a-growth.md). Three stations on one computer got two more while the first chute was off. The three were restored with their old plan files, and saved tasks.
One added station was written off, before the restoration or after it. The tasks then read 404, a carried parcel went to the reject lane, and no station said `lost`.

## Cause
The rows of both sides were joined only if the first replicas were too few for the site as it then was. After the write-off they no longer were, so the joint generation's rows outranked theirs.

## Fix
The fix of 442 was undone.

## Test
`test_a_write_off_drops_no_task_that_the_restored_stations_have_saved` in `tests/site_plan/test_held_growth.py`, seen to fail with that fix in. The tester's script was run again.

## Cost
Bug 442 is open again.

## What was tried and failed
No repair was built. Joining the rows in every joint generation would mend only the later write-off. After the earlier one the move has ended, and nothing on the disks says that it was ever held.
