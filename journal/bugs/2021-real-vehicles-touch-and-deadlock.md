# 2021: real vehicles touch each other and deadlock

**Fixed** by [the pilot](../2500-the-pilot.md), at the cost of creeps. [The VDA 5050 driver takes its orders](../2660-the-pilots-orders-in-vda-5050.md), and [that is the default](../2860-traffic-control-by-default.md). The figures below are from before it.

**How it showed.** Sixteen virtual VDA 5050 vehicles with bodies delivered 22 of 183 parcels on a site with default settings, and 3 of 99 on racetrack.lif with `[equipment.traffic]`.

**Cause.** The rules of traffic rest on holds: a vehicle never enters a cell that another may enter, and so always stops on the middle of a cell, where it sees its neighbours.
A real vehicle sees only a strip ahead. Two that come to a crossing at full speed see each other too late. Others stop between cells, each in the other's field, where neither can turn and no rule makes one back up.

**Tests.** `tests/vehicles/test_traffic_by_default.py` has the default. `test_shared_floor.py` and `test_shared_site.py` beside it drive vehicles with bodies through the driver. The first test was `test_a_dozen_vehicles_with_scanners_share_a_room` in `tests/sim/test_scanners.py`, on [the test world's vehicle with a scanner](../2220-a-vehicle-with-only-a-scanner.md).

**Figures.** These are from `skerry sim --drain 0` with an empty `[scanner]` table added, on seed 1. The two large runs were cut to half their length.

| scenario | robots | run | contacts | protective stops | long stands | deliveries an hour | the same with holds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| solid-overload | 600 | 330 s | 125 | 1,209 | 499 | 2,720 | 12,690 |
| sorter | 500 | 300 s | 105 | 1,158 | 488 | 780 | 18,540 |
| narrows | 150 | 900 s | 39 | 474 | 190 | 275 | 3,695 |

The last column is from docs/traffic.md in version 0.4.0, for full runs on other seeds, and for the sorter under `central`. Only promises 7 and 9 broke.
The routes reached the vehicles through `world/route_orders.py`, which releases them as the VDA 5050 driver does but is not that driver. It lacks that driver's ways of setting off from between two cells.
