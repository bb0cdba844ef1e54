# 2980. A parcel keeps the trip that left without it

This bug is open. No outcome is false, and no parcel is delayed by it.

## How it showed
The audit's story `faults-in-tours` killed a robot in the pick of its second parcel, which stayed on the belt. The robot delivered the first parcel, came back, and picked the second alone.
Both tasks had one `trip`, and the `tour` of the second listed the first. docs/bundles.md says that a trip is what one robot took at once (M4 in audit/PROMISES.md).

## Cause
`Filling.on_ordered` numbers the trip when the loading is ordered, and the ledger commits that number with the carrier. A loading that stays with its vehicle is later resumed, and nothing numbers it again.

## What a fix needs
The station has to see that the robot has come back with none of that trip aboard, and write a new number. Replicas merge `trip` by its maximum, and the numbers wrap round, so the merge has to change too. Nothing has been tried.

## Test
`test_a_parcel_that_a_robot_comes_back_for_has_a_trip_of_its_own` in `tests/sim/test_filling_robots.py` stops the station just after that commit.
