# 604. A robot whose sync took over 2 s loaded nothing

## How it showed
A tester who attacked the fix of 382's full disk found it, on real processes. With 2.2 s a sync, every loading was called off, and the task ended `no_robot`. It was delivered before that fix.

## Cause
A vehicle now syncs before it confirms, and the station waits 2 s at most.

## Fix
A vehicle whose last commit took over 0.25 s confirms with no such sync, as it did before.

## Test
`test_a_vehicle_whose_disk_is_slow_confirms_with_no_further_sync` in `tests/runtime/test_held_loadings.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
A disk that is slow, and also fills during a loading, still has the longer window of 382.

## What was tried and failed
The station's wait was doubled to 4 s. Another tester showed that this only moved the limit, and it was undone.
