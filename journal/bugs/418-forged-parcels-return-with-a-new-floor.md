# 418. A revoked robot's forged parcels drew the fleet again after a change of the floor

## How it showed
A tester who attacked the fix of 295 found it, on real processes. They were listed in the name of a station that was down.

## Cause
Since that fix the claims outlast a new floor, but the time of the last change of key went with the adverts.

## Fix
No robot bids for a listing that has a rank in the future.

## Test
The end of `test_nothing_that_was_forged_for_a_station_that_is_down_draws_a_robot_there` in `tests/auction/test_revocation.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Keeping the time of the change of key through a plan. A robot's restart loses it too.
Only doubting such a rank as a sign of life left the robots that had gone to look at the silent station: they still bid.
