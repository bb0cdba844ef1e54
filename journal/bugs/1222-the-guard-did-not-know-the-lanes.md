# 1222. The battery's guard did not know the lanes

## How it showed
The tester of the floor had a solid robot pass the guard on a ring of narrow aisles, which the layout makes one-way. It drove 110 m for each 14 m of the map, and ran flat.

## Cause
No rule may assume a path that the site contradicts. The guard, and the drives to a belt and to a charger, went by the map's shortest ways and 15% more.

## Fix
A solid robot with a battery measures those three along the lanes (`model/layout/lane_distances.py`). Where that is over the usual estimate by more than 20 cells, which the allowance covers, it counts the rest.
On a floor that has such a detour, it measures any other drive in that way too, such as one between two chutes.

## Test
`test_a_battery_lasts_for_the_way_round_a_ring_that_the_layout_makes_one_way` in `tests/sim/test_solid_robots.py` fails without the fix.

## Cost
A robot's start takes 0.25 s more on Hallbrook, where no distance changes and no table is added. On narrows it takes 0.03 s, and 1.6% of the drives to a belt grow, by 15 cells at most.

## What was tried and failed
At first only the guard went by the lanes. The other drives were switched over in an object that is made anew at each use, and the test did not notice.
