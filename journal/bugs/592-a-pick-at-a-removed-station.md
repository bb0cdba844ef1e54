# 592. A vehicle made its pick at a station that had been removed

## How it showed
A tester switched a VDA 5050 vehicle off in a pick, retired and removed the station, and closed its cell. The task ended `induct_retired`. Once it was back, the vehicle drove onto that cell and picked.
The outcome was true, but another station may stand on such a cell by then.

## Cause
A new plan ended a hold at a removed station, but not a lift that had begun.

## Fix
Such a pick is cancelled. Once the vehicle stands still the robot forgets it, and takes whatever may be aboard to a reject lane. A `bench` vehicle moves nothing, and finishes as before.

## Test
`test_a_pick_at_a_station_that_has_been_removed_is_cancelled_and_not_ordered_again` in `tests/runtime/test_vda5050.py`.

## Cost
A parcel that is being lifted just as its station is removed goes to a reject lane, and ends `induct_retired`. Before, it could still be delivered if its chute was near.

## What was tried and failed
Nothing failed. A drop that has begun at a chute which is then removed is left as it was: its end is the only evidence of a delivery.
