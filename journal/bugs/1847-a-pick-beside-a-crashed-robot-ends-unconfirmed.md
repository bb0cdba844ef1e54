# 1847. A pick beside a crashed robot ends unconfirmed (open)

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 140413159. A parcel in its chute ends `unconfirmed`, though its belt has a sensor.

## Cause
At 15 s robot-0 picks at a belt of two berths, but its signals are lost, and it is down from 21 s to 77 s. The belt sees that parcel pass, and ends the loading without the vehicle's word. A person may have taken the parcel, and the vehicle may then still be in its pick. So `InterlockedBelt.result` makes robot-0 a rival.

At 44 s robot-1 picks there. With a rival, the belt's sensor does not show which vehicle has a parcel, and neither robot-1 nor its chute has a sensor. The checker's `_might_still_lift` knows only rivals whose picks were given up.

## Fix
None. The station seems to give the only safe answer, and it is the checker that lacks the rule.

## Test
`test_a_parcel_that_is_picked_beside_a_robot_that_died_in_a_pick_is_delivered` is expected to fail. Its control, in which that robot is back after a second, passes. Later changes gave the seed another history, in which it passes.

## Cost
None, as nothing has changed.

## Why it stays
`test_a_dead_robots_vehicle_takes_no_parcel_from_the_other_berth` has a history in which the rival takes the later parcel, and the belt and the second vehicle say just what they say here. The only other safe answer is to stop the belt until that robot is back ([2641](../2641-one-table-for-transfers.md)).
