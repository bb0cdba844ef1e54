# 608. A station's restart during a detour gave up a sound carrier's parcel

## How it showed
A tester who attacked the fix of 590 found it, on real processes. The task ended `carrier_lost` at 301 s, and the robot arrived at 346 s.

## Cause
The longer deadline is not on disk.

## Fix
A sequencer that inherits a carried parcel allows for a trip from the farthest cell.

## Test
`test_a_sequencer_that_inherits_a_carried_parcel_allows_for_a_detour` in `tests/site_plan/test_detours.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
On a floor with long dead ends, a dead carrier's task ends later if its station restarts.

## What was tried and failed
Nothing.
