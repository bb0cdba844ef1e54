# 1381. A robot's later parcels kept a lost one open

## How it showed
The tester of the carriers took a parcel off a dead robot, and restarted that. The task was still open 29 parcels later. The wait for carriers in jams brought this.

## Cause
A status report says that a robot is loaded, and not with which parcel.

## Fix
Once a report has counted, the robot is watched all the time. The first report of an empty deck takes back what the others gave, and no later one counts.

## Test
`test_a_robots_later_parcels_do_not_keep_a_lost_one_open` in `tests/induct/test_carrier_leases.py` fails without the fix.

## Cost
Such an outcome can still be late by a trip or two of that robot.

## What was tried and failed
Nothing failed. A digest of the task in each report would be exact, but would cost every robot's airtime.
