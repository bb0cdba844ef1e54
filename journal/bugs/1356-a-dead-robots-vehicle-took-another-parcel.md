# 1356. A task read `delivered` with its parcel on a dead robot's vehicle

## How it showed
It was left by the fix of bug 1308, whose author staged it on the fake site. A robot dies in a pick, the loading is given up, and its vehicle lifts much later, just as the other berth is presented a parcel.

## Cause
The belt's sensor shows that a parcel has left. That was taken to show which vehicle has it, which holds only while no other may lift.

## Fix
A belt with several berths notes each robot whose pick it has given up, in its file. If that is lost, the ledger has them too. Until such a robot says that its vehicle is at rest or elsewhere, or is removed, only the vehicle's or the chute's sensor shows a delivery.
Nothing in Skerry can keep that vehicle from taking the parcel, but the task then ends `unconfirmed`.

## Test
`test_a_dead_robots_vehicle_takes_no_parcel_from_the_other_berth` and `test_a_belt_shows_no_pick_until_the_robot_that_died_in_one_is_back`. The test of bug 1308 now has a counter in its chute, so that it can still demand `delivered`.

## Cost
Where the belt has the only sensor, all its parcels end `unconfirmed` meanwhile.

## What was tried and failed
At first a robot counted until it was loaded there again. On real processes that cost three to five parcels after its return, so the belt now asks it every second.
Stopping the belt was considered. One dead robot would then hold up every parcel, also on sites whose other sensors can tell.
