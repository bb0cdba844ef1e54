# 417. A parcel waits for a robot that is kept elsewhere

The case that was found is fixed. A narrower one is open.

## How it showed
A tester found it on real processes. A short cut of a station's wire tied a parcel to a robot, which then took another parcel to a chute that was cut off for long.
The first parcel ended `unconfirmed` on its belt, though its station and chute were whole and another robot was idle.

Since the fix of [bug 350](350-a-split-gave-up-a-parcel-on-the-belt.md), the station calls such a loading off. The tester's script now passes: the other robot delivers the parcel.

## What is left
The carrier is committed, but the dock link loses the `Go` until the vehicle's hold has lapsed. The robot takes another parcel, and is kept with it for longer than `standstill_max_s` and `give_up_s` together, which is 34.5 minutes.
The first parcel then ends `unconfirmed`, although another robot could have fetched it. Promise 1 allows that outcome only if the vehicle never tells.

## Cause
Once a `Go` has been sent, the parcel stays with that vehicle. The time in which the vehicle says that it will come back is excused only up to `standstill_max_s` (bug 85).

## Test
`test_a_parcel_is_not_given_up_while_its_robot_waits_at_a_chute_with_another` in `tests/runtime/test_held_loadings.py`, an expected failure.

## What was considered
Neither of these was built, since each gives up a stronger promise.
- The station could call the loading off when the vehicle says "not moved". With no sensor it can't check that. A vehicle in false hands, or with an old file, says so of a parcel that it has lifted, and a second pickup would be ordered, against promise 2.
- It could wait for as long as the vehicle says that it will come. A vehicle that only says so would keep the task open for ever, against promise 1. `test_but_a_vehicle_that_only_says_so_does_not_put_the_outcome_off_for_ever` forbids that.

The station sees the same messages from the honest vehicle and the false one, so it must treat them alike. A belt with a sensor can tell them apart, and offers the parcel again.
