# 1324. A second copy of a node exited with 3

## How it showed
The tester of the promises started one node's file twice. The runbook gives status 2 for that, after which systemd leaves it off.

## Cause
The second copy saw only a locked disk, which may pass, as when a tool has the file open.

## Fix
A node holds a lock on its config file. One that finds both that and its disk locked exits with 2. A locked disk alone still gives 3, as it does if the config file has been replaced since the first copy started.

## Test
`test_a_second_copy_stays_off_but_one_whose_disk_a_tool_has_open_is_started_again` in `tests/runtime/test_troubled_files.py`, which was seen to fail without the fix.

## Cost
One descriptor.

## What was tried and failed
Nothing failed.
