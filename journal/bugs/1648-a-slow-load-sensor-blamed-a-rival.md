# 1648. Another vehicle's slow sensor had a rival's parcel rejected

## How it showed
The tester of the transfer fixes paused a vehicle for 25 s in its pick. In the other berth, one that leaves `loads` out while empty showed its load 1.5 s late. The first one's sound parcel was rejected.

## Cause
The fix of [1642](1642-a-rival-delivered-the-next-parcel-as-its-own.md) took a sensor that had yet to speak for none.

## Fix
The order says whether there is a rival. If so, a vehicle that says nothing of its load gives its sensor 3 s before it ends its pick.

## Test
`test_but_it_keeps_its_own_parcel_if_each_other_was_shown_on_its_vehicle`.

## Cost
While a belt has a rival, each pick by a vehicle with no load sensor takes 3 s longer.

## What was tried and failed
Nothing failed.
