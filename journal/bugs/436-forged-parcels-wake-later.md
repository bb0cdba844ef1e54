# 436. Forged parcels still drew the fleet, at a time of the forger's choosing (partly fixed)

## How it showed
A tester who attacked the fix of [418](418-forged-parcels-return-with-a-new-floor.md) found it, on real processes. Ranks 130 s ahead drew all robots for a minute, after a revocation and a change of the floor.

## Cause
That fix only put such a listing off until its rank was near.

## Fix
The time of the last change of key is now kept through a plan too. A robot that has restarted since takes a rank for a sign of life only within `stale_s` of now, so for 8 s.
One that goes to look at the silent station anyway can still bid there, in the last minute before that rank or after it, as for any parcel of a dead station.

## Test
The second case of `test_nothing_that_was_forged_for_a_station_that_is_down_draws_a_robot_there` in `tests/auction/test_revocation.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester showed both remainders on real processes. Robots claimed the forged parcels for 6 to over 20 s, and real pickups took 3 to 13 s against 1 to 10. It is a known issue: `test_a_forged_parcel_draws_no_robot_that_has_restarted_since_the_revocation` is expected to fail.
