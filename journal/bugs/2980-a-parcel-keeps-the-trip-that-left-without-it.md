# 2980. A parcel keeps the trip that left without it

No outcome was false, and no parcel was delayed by it.

## How it showed
The audit's story `faults-in-tours` killed a robot in the pick of its second parcel, which stayed on the belt. The robot delivered the first parcel, came back, and picked the second alone.
Both tasks had one `trip`, and the `tour` of the second listed the first. docs/bundles.md says that a trip is what one robot took at once (M4 in audit/PROMISES.md).

## Cause
`Filling.on_ordered` numbers the trip when the loading is ordered, and the ledger commits that number with the carrier. A loading that stays with its vehicle is later resumed, and nothing numbers it again.

## Fix
A loading remembers that its vehicle has said that it has yet to come for it. If such a loading ends in a pickup after another parcel of its trip has been to a chute, it begins a new trip. The write counts as a call-off, so the new number wins the join.

A late pickup alone would not do as the sign. A station that was down learns of a pick only after the robot has delivered the others, though it took them all at once.

## Test
`test_a_parcel_that_a_robot_comes_back_for_has_a_trip_of_its_own` in `tests/sim/test_filling_robots.py` stops the station just after that commit.

## What is left
The old number stays if the station is down or unheard from the robot's return until the parcel reaches its chute.
