# 173. No task can be read while every disk is full

## How it showed
On idle fake sites of 2, 3 and 6 stations whose disks were all full, as on one computer, a station's reads got 503 after a few seconds, until there was room. Without the fix of bug 169 they got 200.

## Cause
A replica that answers no heartbeat is greeted, and then doubts that the greeter is in its generation until that answers. Two with full disks never answered each other, and a read's probe went only to peers that were not in doubt.

## Fix
A replica that has nothing to flush answers any probe. A probe goes to peers in doubt too, if the others are too few or silent. Only a member that works in that generation answers it, as before.

## Test
`test_tasks_can_be_read_while_every_disk_is_full` in `tests/induct/test_quorum_read.py`, seen to fail without the fix.

## Cost
A station that is short of a read quorum sends probes that it would have left out.

## What was tried and failed
Nothing. Nobody else has tried to break this fix.
