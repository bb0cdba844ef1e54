# 1921. A stalled link made old states look new

## How it showed
A tester stalled a vehicle's link for 4 to 6 s, on real processes. A parcel that had fallen just before its chute read `delivered`, if the vehicle listed no `stateRequest`. And a pick that had failed with its parcel aboard was ordered again, and took a second parcel.

## Cause
The waits for a slow sensor went by when a state was received, or took it for at most 2 s old ([1654](1654-the-wait-for-a-sensor-runs-out-unheard.md)).

## Fix
A state is dated once, in `Polling`: it was made no longer after the one before it than their timestamps say. The waits before a drop and after a failed lift go by that date. The vehicle's clock need not be right.
A timestamp that is missing, unreadable or no later than the last tells nothing, and such a state counts as new, as before. No state counts as more than 32 s old, so a slow clock can't stop all work.

## Test
`test_however_late_it_comes` and `test_a_late_state_has_no_failed_pick_repeated` fail without the fix. `test_a_vehicle_whose_clock_is_useless_still_drops` holds the fallback.

## Cost
None with a sound clock and link. A clock that is set back between two reports can lengthen these waits by as much, which wears off by 1 s in 100 s.
