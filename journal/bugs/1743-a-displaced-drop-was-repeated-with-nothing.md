# 1743. A displaced drop was repeated with nothing aboard

## How it showed
The tester of the transfer fixes played [1741](1741-a-drop-was-finished-away-from-its-chute.md) with a vehicle that leaves `loads` out while it is empty. It drove back, dropped nothing, and the task read `delivered`.

## Cause
A vehicle that could not tell was taken to have the parcel still.

## Fix
A displaced drop is ordered again only while `loads` shows the parcel.

## Test
`test_nor_is_it_ordered_again_of_a_vehicle_that_no_longer_shows_its_load`, which fails without the fix.

## Cost
A vehicle with no load sensor that is pushed from its chute in a drop takes its parcel to a reject lane.
