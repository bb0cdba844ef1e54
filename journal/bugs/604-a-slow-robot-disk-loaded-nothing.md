# 604. A robot whose sync took over 2 s loaded nothing

## How it showed
A tester who attacked the fix of 382's full disk found it, on real processes. With 2.2 s a sync, every loading was called off, and the task ended `no_robot`. It was delivered before that fix.

## Cause
A vehicle now syncs before it confirms, and the station waited 2 s at most.

## Fix
The wait doubles once more, to 4 s after two call-offs. A slower vehicle could never agree to a loading within its ticket's 3 s.

## Test
`test_a_robot_whose_disk_takes_over_two_seconds_to_sync_is_loaded` in `tests/runtime/test_held_loadings.py`, which was seen to fail without the fix. The tester's script passes at 2.2 s a sync. At 2.7 s both parcels are picked up and dropped, but the second only as the script's 80 s end.

## Cost
Such a robot has each parcel called off twice. A robot that has gone silent holds up a parcel with two call-offs, and its station's other loadings, for 4 s.

## What was tried and failed
Nothing.
