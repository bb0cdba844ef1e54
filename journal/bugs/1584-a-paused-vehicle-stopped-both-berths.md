# 1584. A paused vehicle stopped both berths

## How it showed
The tester of the transfer fixes paused a vehicle whose parcel had left the belt. The fix of [1511](1511-a-repeated-pick-took-the-next-parcel.md) had brought this.

## Cause
The belt waited for the pick to end, though a vehicle that shows its load never tries again.

## Fix
`Begun` says whether the load is aboard, and the belt then goes on. A vehicle with no load sensor still holds it, for up to `give_up_s`, since it may have fumbled.

## Test
`test_a_vehicle_that_is_paused_with_its_parcel_aboard_holds_up_no_other_berth`.

## Cost
None.

## What was tried and failed
Nothing failed.
