# 436. Forged parcels still drew the fleet, at a time of the forger's choosing

## How it showed
A tester who attacked the fix of [418](418-forged-parcels-return-with-a-new-floor.md) found it, on real processes. Ranks 130 s ahead drew all robots for a minute, after a revocation and a change of the floor.

## Cause
That fix only put such a listing off until its rank was near.

## The first fix
The time of the last change of key is now kept through a plan too. A robot that has restarted since takes a rank for a sign of life only within `stale_s` of now, so for 8 s.
One that goes to look at the silent station anyway can still bid there, in the last minute before that rank or after it, as for any parcel of a dead station.

## Test
The second case of `test_nothing_that_was_forged_for_a_station_that_is_down_draws_a_robot_there` in `tests/auction/test_revocation.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester showed both remainders on real processes. Robots claimed the forged parcels for 6 to over 20 s, and real pickups took 3 to 13 s against 1 to 10.

## The second fix
The time of the change was one node's memory, and only one of several ways to a bid asked for it. That rule is gone. The doubt is now a record in the claim table (`auction/consensus/confirmations.py`),
so a robot that restarts gets it with the listings. A node that gets a new key writes an empty bitmap of stations, and each station that hears of it sets its bit.
No robot bids at a station whose bit is not set, whether it is bound there, halted or neither. One that can drive gives up its claim there 3 to 6 s after the change. A halted one keeps it until it can drive, since a fleet that stands still must not change its claims.
A node throws away the bitmaps that it held under the old key, so a forger can't confirm anything in advance.

`test_a_forged_parcel_draws_no_robot_that_has_restarted_since_the_revocation` was the expected failure. The tests after it hold the robot that goes to look, the halted one, the forged confirmation, and a station that comes back, also with a dead radio.
The testers' runs on real processes were not repeated.

It costs a record for each 112 stations, on sites whose key has changed. Each node that gets the key in a later heartbeat interval makes all stations confirm anew, and bids wait for that.
A robot in an island without its parcel's station gives up a true claim too. What is left is [bug 460](460-a-station-confirms-what-it-has-not-heard.md).
