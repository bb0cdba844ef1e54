# 3452. A parcel shares the trip of one that its robot has left in a reject lane

## How it showed
The audit's `faults-in-tours` failed M4 with seed 34513, at f7e53c36. A robot had one parcel aboard, and its vehicle restarted in the pick of a second. The robot took the first to a reject lane, came back, and picked the second.
Both tasks then had one `trip`, and each `tour` listed both, though they were never aboard together. Both outcomes were true: `carrier_lost` and `delivered`.

## Cause
The fix of [2980](2980-a-parcel-keeps-the-trip-that-left-without-it.md) begins a new trip only once another parcel of the old one has been to a chute. A drop into a reject lane doesn't count as that. This is inferred from the record and that entry.

## Fix
The station inferred from the other rows that the robot had been away. The vehicle knows, so from protocol level 2 on its `Ended` says whether anything was aboard before the pick. That is in the deck's file, so it also holds if the station restarts in the pick, which was left of 2980.

The old number still stays if the station never hears that `Ended`, as when it is down until the parcel has reached its chute.

## Test
`test_so_has_one_whose_station_restarts_in_that_pick` in `tests/sim/test_filling_robots.py`.

## Cost
One field in a signal, and one in the deck's file.
