# 1581. A pick was ordered after its parcel had left

## How it showed
The tester of the transfer fixes broke a vehicle's link as its pick was ordered, and took the parcel off by hand. The vehicle later picked the next parcel.

## Cause
Once a belt has moved on, no pick may be ordered. The fix of [1511](1511-a-repeated-pick-took-the-next-parcel.md) took it for granted that a vehicle with no sensor had made the pick, and let it go on.

## Fix
Such a pick is never pursued again. It ends if the vehicle lists it as finished, and is abandoned otherwise. A chassis that keeps no such list is believed if it was given the pick.

## Test
`test_no_pick_is_ordered_once_its_parcel_has_left_the_belt`.

## Cost
A vehicle that has forgotten a finished pick takes its parcel to a reject lane.

## What was tried and failed
Nothing failed.
