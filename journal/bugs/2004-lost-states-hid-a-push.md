# 2004. Lost states hid a push

## How it showed
On virtual time, a vehicle was stopped in its drop, pushed 0.9 m and released. Its states were lost meanwhile, on a link that stayed up, as QoS 0 allows. The parcel on the floor read `delivered`. It did so too if the states came, but had no position while the vehicle was stopped, or if the robot was down meanwhile.

## Cause
Only a broken connection counted as a time in which the vehicle was unheard. And a state with no position made the driver forget where the vehicle had stood.

## Fix
Two states are taken to follow each other only if the `headerId` has risen by exactly one, both have a position, and the first says that nothing has stopped the vehicle. Anything else is a gap, which counts as a hold ([1926](1926-a-short-push-that-is-unheard-delivers.md)). A vehicle that has forgotten everything across a gap is taken to have restarted.
A robot that starts in a drop does not know where its vehicle stood, and takes the chute's node for that place.

## Test
`test_a_push_counts_though_its_states_are_lost_on_a_link_that_stays_up`, `test_a_push_counts_though_the_vehicle_has_no_position_meanwhile` and `test_a_push_counts_though_the_robot_was_down` fail without the fix.

## Cost
None for a vehicle that stands still in its drops. A fork that moves in them, and sends no `headerId` or shares one count between its topics, needs a sensor at its chutes. If its robot restarts in a drop, so does a vehicle that stops over 0.3 m from its nodes.
