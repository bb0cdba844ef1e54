# 269. One stopped vehicle keeps parcels withheld

## How it showed
An eject station was down for 200 s, so its parcels were withheld. One of two robots stood under an emergency stop, and the other rested at a dock 24 m away.
In three seeds of six the parcels were never offered again, and ended `no_robot`, against promise 1.

## Cause
A release waited for the end of a halt, and a station can't tell one vehicle's stop from the fleet's: a halted robot keeps saying so, and one that rests elsewhere says nothing.
Withheld parcels were no demand either, so no robot came. The fix of [67](67-views-change-in-a-long-halt.md) brought this in for a vehicle that is heard by radio. For one that stands at another station's dock it was there before.

## Fix
A halt no longer puts a release off. The parcels are offered with `Auctioneer.offer_in_halt`. They count as demand at once, and are listed when there is word of a robot that can drive. So no view changes in a true halt.

## Test
`tests/sim/test_one_stopped_vehicle.py`, for both ways of hearing of the vehicle. Two tests in `tests/sim/test_agreement.py` hold that a chute's return changes no view of a frozen fleet.

## Cost
A strategy's `Auctioneer` has one more method. One that inherits from it may leave that out. The two baselines list such parcels at once, even in a halt.

## What was tried and failed
Putting the listing off only while the station itself hears halted robots changed the views at a station that hears nothing but another station. Believing the other stations for `standstill_max_s` as well only made that later.
