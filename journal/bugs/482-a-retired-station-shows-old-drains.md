# 482. A retired station that was switched on made a working robot look drained, and hid its death

## How it showed
The testers of clients and of operations both found it, on real processes. The drain was undone after the retirement. With the site's only robot dead, `skerry status` said "Nothing is wrong".

## Cause
A retired station is told of no drain or undoing, but still listed those that it knew. The poller took the union over all that answered.

## Fix
A retired station lists none. The poller also leaves out every station that any other knows to be retired, since one behind a cut doesn't know that itself.

## Test
`test_a_retired_station_s_old_drain_hides_no_dead_robot` in `tests/client/test_status_poller.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.
