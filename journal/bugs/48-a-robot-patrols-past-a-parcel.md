# 48. A robot patrols past a waiting parcel

## How it showed
One robot, five stations out of each other's radio range, and no fault. The robot drove from one unheard station to the next, and never fetched the one parcel, though it heard that station on every round.

## Cause
A search gives way to the robot's own parcel, but a robot that searches makes no bids, and it began each search as it ended the last.

## Fix
A robot with no claim weighs a search against the oldest unclaimed parcel at a station that it hears, as it would against its own. That also ends a search that is under way. The parcel's wait grows while the stations' silences don't, so the parcel wins in the end.
And the next search begins no sooner than the next look.

## Test
`test_an_idle_robot_fetches_a_parcel_that_it_keeps_passing` and `test_a_search_for_an_unheard_station_gives_way_only_to_a_parcel_that_has_waited_longer`. Both were seen to fail without the fix. On that floor, with seeds 1 to 20, the parcel is now picked up after 10 to 276 s.

## Cost
Belt wait on `small.toml`, simulated with seeds 1 to 3, is the same before and after: p50 0.00, 3.26 and 0.00 s, and p99 19.9, 27.2 and 6.81 s.
A station with a dead radio is looked at later while parcels elsewhere wait unclaimed, by as long as those have waited.

## What was tried and failed
Nothing. A fixed rest between searches was passed over, since it gives no bound for a parcel that is heard only on the way.

## Attempt to break it
Twelve random floors, with one robot and three to six stations: the parcel was always fetched, within 312 s.
