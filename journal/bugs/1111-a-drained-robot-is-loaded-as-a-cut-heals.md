# 1111. A drained robot was loaded as a cut healed

## How it showed
The tester of the ledger cut a station off, drained the robot at its dock, and healed the cut. The robot picked a parcel and drove off.

## Cause
Only a loading that had been held for 3 s read its robot's state from a quorum. A new one committed at once, up to 1 s before the news of the drain was repeated.

## Fix
- A station that hears from one to which it owes news tells it at once. So the news travels ahead of the answer that commits a carrier. That also covers a cut that is too short to be noticed.
- For 5 s after its ledger was out of touch, every loading reads its robot's state from a quorum, in case that news is lost.

A station that is cut off together with enough of its mirrors goes on loading, and stops as the news reaches it, as the runbook says.

## Test
`test_a_station_loads_no_robot_that_was_drained_while_it_was_cut_off` and `test_nor_after_a_call_off_though_the_first_news_is_lost`.

## Cost
Nothing while no station has missed news. After a cut, one read for each loading in the first 5 s.

## What was tried and failed
A read for every loading was considered. It would take messages to half of a site's stations for each parcel, and stop the smaller side of every split.
