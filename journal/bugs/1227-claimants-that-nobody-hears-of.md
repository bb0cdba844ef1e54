# 1227. A station with a failing disk named claimants that nobody heard of

## How it showed
Fuzz seeds 60861059 and 800669 broke promise 3, and the reviewer of the design traced the first.

## Cause
The fleet is not told of an award for 0.4 s, since the loading mostly begins by then. A station that could not write tried its docked robots in turn, and each award began that delay anew.

## Fix
The delay runs from a parcel's first award only.

## Test
`test_the_fleet_hears_of_a_parcel_that_goes_from_one_docked_robot_to_the_next`, which fails without the fix. Seed 60861059 passes.

## Cost
One more record by radio when a parcel is awarded a second time.

## What was tried and failed
Beginning the delay whenever the parcel had no award. The station offers the parcel anew between two tries, which clears the award, so the seed still failed.
