# 1584. A paused vehicle stops both berths (open)

## How it showed
The tester of the transfer fixes paused a vehicle whose parcel had left the belt. The fix of [1511](1511-a-repeated-pick-took-the-next-parcel.md) brought this.

## Cause
The belt waits for the pick to end, for up to `give_up_s`, since it may yet be tried again.

## Fix
None. A robot would have to ask its belt before each repeat of a pick.

## Test
`test_a_vehicle_that_is_paused_with_its_parcel_aboard_holds_up_no_other_berth` is expected to fail.

## Cost
None.

## What was tried and failed
The belt went on once the vehicle showed its load. That brought [1601](1601-a-fumbled-load-was-replaced-by-the-next.md), and was undone.
