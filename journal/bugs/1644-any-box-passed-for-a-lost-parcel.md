# 1644. Any box passed for a lost parcel

## How it showed
The tester of the connectors let a parcel fall off a vehicle that then said `loads: []`. It stood in the chute's berth for 335 s. If a person put another box on it, that went down the chute, and the parcel read `delivered`.

## Cause
A doubt must last until evidence ends it. The loss was noted nowhere, and a `loadId` was compared only at a start.

## Fix
The deck's file notes a load that has been missing for 5 s. The vehicle then visits a reject lane, and so does one whose unique `loadId` has changed.

## Test
`test_a_vehicle_that_has_lost_its_load_does_not_stand_at_the_chute`, and the two tests after it.

## Cost
A sound parcel is rejected if its sensor misses it for 5 s. Without unique ids, a box that takes a parcel's place within 5 s, or while the vehicle is unheard, still passes for it.

## What was tried and failed
Nothing failed.
