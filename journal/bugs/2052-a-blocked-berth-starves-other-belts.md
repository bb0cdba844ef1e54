# 2052. One blocked berth starves the other belts (open)

## How it shows
A hub had four belts, 16 mock VDA 5050 vehicles and 900 parcels an hour. A body was put on one belt's berth. Then 10 to 12 vehicles gathered there, and the other three belts delivered 10 parcels in minutes 5 to 8, of about 45. `skerry status` named no blockage.

## Cause
It has not been traced. The blocked belt's parcels probably go on winning robots, since they have waited longest.

## Test
`tests/sim/test_who_is_served.py` blocks one of two belts on a floor with four solid robots, and is expected to fail. The open belt delivers 4 of its 10 parcels, and three robots end up near the blocked one. Without the fault it delivers all 10.
