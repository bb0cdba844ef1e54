# 586. A VDA 5050 vehicle that couldn't move, and reported no halt, kept a busy fleet from a belt

## How it showed
The tester of clients and connectors found it, on real processes with the virtual AGV. A vehicle stood 2 m from a belt. It either took its order and made no headway,
or was on another map and refused every order with a warning. Its robot kept the claim, and a sound robot that had other work never came.

## Cause
Nothing watched a vehicle's progress, so the robot renewed a bid of about a second for ever. The pilot also didn't read `mapId`.

## Fix
The pilot reports a vehicle as halted and `stalled` once it has stood for 120 s while it should have been driving, and until it has moved half a cell. Its robot then gives up its claims and advertises no target.
It still gets its orders, so it recovers by itself. Time in the facility's emergency stop (`REMOTE`), in a lift or on the way to a charger doesn't count.
A vehicle that names another map is off the map.

## Test
`test_a_vehicle_that_makes_no_headway_counts_as_halted_until_it_moves`, `test_a_vehicle_that_refuses_its_orders_counts_as_halted_and_is_still_given_them` and `test_so_is_one_on_another_map`
in `tests/runtime/test_vda5050.py`, which were seen to fail without the fix. So was `test_nobody_counts_on_a_stalled_robot_which_keeps_its_goal_and_bids_again_once_it_moves` in `tests/auction/test_stories.py`.
Others beside the first hold that a slow queue, an idle vehicle and a past emergency stop are no halt.
The tester's script passes in both variants, with one sound robot or two: another robot delivers the parcel in under three minutes.

## Cost
- VDA 5050 doesn't tell a queue from a blocked way. So a sound vehicle in a queue that stands for 120 s may lose its claims too.
- `skerry status` says of such a robot that it is under an emergency stop. The robot's log says `vehicle_stalled`.
- Stations take it for a stop, as they do any one halted vehicle. That can put outcomes off, within the limits of `standstill_max_s` and `no_robot_s`.
- A vehicle whose `mapId` is not the robot's `map_id` gets no orders, even if it would have taken them.
- A whole fleet that is paused or stopped for 120 s, other than by a `REMOTE` stop, gives up its claims, and bids anew once it moves.
- The 120 s begin anew when the robot restarts. A vehicle that keeps moving and never arrives is not noticed.

## What was tried and failed
Reporting the vehicle as halted, and no more. That was enough with one sound robot. With two the parcel still ended `no_robot`, since a halted robot's intent counts as an arrival.
