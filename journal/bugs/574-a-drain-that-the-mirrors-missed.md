# 574. A station on a new disk loads a robot whose drain its mirrors have missed

This has since been fixed: see [entry 123](../123-drains-and-halts.md). What follows is from when it was open.

## How it showed
A tester who attacked the fix of 575 found it, on real processes. It is older than that fix. Eight stations shared three computers. A robot was drained while one station's two mirrors were off. After a power cut that station started on an empty disk, with only those mirrors, and loaded the robot.

## Cause
A starting station hears of drains from a quorum of its own ledger. On a site with more stations than a ledger has replicas, that need not meet the quorum that saved a drain.

## Fix
None yet. **A fix is left to try:** such a station could hold its loadings until its plan is confirmed, as its API does. It would then load nothing while most stations are down.

## Test
`test_a_station_on_a_new_disk_loads_no_robot_whose_drain_its_mirrors_have_missed` in `tests/runtime/test_held_loadings.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was tried, for lack of time.
