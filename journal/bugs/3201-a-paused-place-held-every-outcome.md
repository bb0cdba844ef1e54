# 3201. A paused place held up every outcome on the site

## How it showed
While any place was paused, no station gave up a dead carrier, or a parcel that never came. A workshop may stay paused for days.

## Cause
A station doesn't know which way a vehicle takes, so it stopped all those timers.

## Fix
A place's pause now holds a carrier's lease only if one of these is true (`fleet_orders/pause_reach.py`, `induct/outcomes/carrier_leases.py`):

- Straight lines from its belt to its chute by way of the place are at most twice its planned tour, and 20 m. Once it is overdue, the tour includes a trip to ask the way (bug 3480).
- It may have left that tour: it has been sent on, redirected or allowed to charge, or a chute of its tour is silent.
- It is heard by radio with a parcel aboard.

A parcel that its belt does not show is given up as usual, unless that belt is itself in a paused place. So is one that no robot of the plan could take.

The guess of the shortest way that withholds parcels would not do here. A wrong guess there costs time, and here it would cost a sound parcel.

## Test
`tests/sim/test_reach_of_a_pause.py`, and `test_a_parcel_that_never_comes_ends_though_a_place_is_paused`.

## What is left
Any robot may be standing in the place. So any pause still stops the wait of a parcel for a robot, that of a loading for its vehicle, and the limit on waits over several restarts.
A vehicle that takes over twice the planned way, and stops in the place where no station hears it, is given up like a dead one.
