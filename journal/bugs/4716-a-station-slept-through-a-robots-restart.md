# 4716. A station slept while a restarted robot waited for its word

## How it showed
It was found by a test of real processes, after [stations began to sleep through lifts](../4500-stations-sleep-through-transfers.md). With `handling_s = 20`, a robot was killed in its pick. After its restart it gave the pick up, and drove to a reject lane.

## Cause
It repeats a cancelled pick only once the belt says that the parcel waits, and waits a fixed time for that. The station said nothing until the lift was overdue.

## Fix
A rest lasts for at most 4 s. The reminders then go on as before.

## Test
`test_two_parcels_reach_their_chutes_although_the_robot_dies_at_each_step`, and `test_a_pick_that_fails_at_once_is_repeated_though_its_station_sleeps`.

## Cost
Longer lifts have four reminders a second for the rest of their time.

The belt's word comes 10 s after the rest, and the robot waits for 13 s from its failure. So a pick that fails in its first second leaves little margin, though the test's vehicle fails at once and is repeated. The robot should wait one rest longer. That was tried only on that test.
