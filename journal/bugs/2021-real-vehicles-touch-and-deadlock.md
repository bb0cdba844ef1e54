# 2021: real vehicles touch each other and deadlock

**Open.**

**How it showed.** Sixteen virtual VDA 5050 vehicles with bodies delivered 22 of 183 parcels on a site with default settings, and 3 of 99 on racetrack.lif with `[equipment.traffic]`.

**Cause.** The rules of traffic rest on holds: a vehicle never enters a cell that another may enter, and so always stops on the middle of a cell, where it sees its neighbours.
A real vehicle sees only a strip ahead. Two that come to a crossing at full speed see each other too late. Others stop between cells, each in the other's field, where neither can turn and no rule makes one back up.

**Test.** `test_a_dozen_vehicles_with_scanners_share_a_room` in `tests/sim/test_scanners.py`, on [the test world's vehicle with a scanner](../2220-a-vehicle-with-only-a-scanner.md).
