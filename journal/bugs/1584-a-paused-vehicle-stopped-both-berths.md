# 1584. A paused vehicle stopped both berths

## How it showed
The tester of the transfer fixes paused a vehicle whose parcel had left the belt. The fix of [1511](1511-a-repeated-pick-took-the-next-parcel.md) brought this.

## Cause
The belt waited for the pick to end, for up to `give_up_s`, since it might yet be tried again.

## Fix
A vehicle that is halted with a load when its pick is 13 s late says so, and from then on asks before it ends that pick or tries it again. Once its sensor has seen the parcel leave, the belt goes on, with that vehicle as a rival ([1642](1642-a-rival-delivered-the-next-parcel-as-its-own.md)).

## Test
`test_a_vehicle_that_is_paused_with_its_parcel_aboard_holds_up_no_other_berth`.

## Cost
The belt still waits for 13 s and the time of a lift. The paused vehicle's parcel is rejected if a vehicle with no load sensor is loaded meanwhile.

## What was tried and failed
The belt went on as soon as the vehicle showed its load, and the vehicle never asked. That brought [1601](1601-a-fumbled-load-was-replaced-by-the-next.md), and was undone.
