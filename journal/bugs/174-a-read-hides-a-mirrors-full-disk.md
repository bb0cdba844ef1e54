# 174. A read hides that a mirror's disk is full

## How it showed
On a fake site of three whose mirrors' disks were full, the station said that it was ready after a client had read a task.

## Cause
The reply to a read's probe counted as the answer to the heartbeat.

## Fix
It no longer counts. The heartbeat is sent again instead.

## Test
`test_a_read_does_not_make_a_station_ready_whose_mirror_has_a_full_disk` in `tests/induct/test_quorum_read.py`, seen to fail without the fix.

## Cost
One more datagram for each probe that a peer answers while it owes the answer to a heartbeat.

## What was tried and failed
Nothing. Nobody else has tried to break this fix.
