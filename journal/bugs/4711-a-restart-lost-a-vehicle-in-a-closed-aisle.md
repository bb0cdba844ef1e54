# 4711. A restart lost a vehicle in a closed aisle

## How it showed
It was found by the tester of closed aisles and grants. A robot restarted while its vehicle, which had a scanner, was in an aisle that had been closed. The vehicle read `off the floor` and stood for good. Its robot never answered the roll call, so the whole fleet crawled.

## Cause
The driver stored the open aisles only when it chose a route. With a scanner the traffic pilot chooses them all, so nothing was ever stored.

## Fix
When the vehicle is first located under a new plan, the aisles of that plan and of the one before are stored. Older ones stay only if it is in a closed aisle.

The first try forgot closed aisles whenever the vehicle stood idle on an open cell. Eight tests showed that its last state may be older than its last move. The second forgot none, and the next tester's vehicle was led out through an aisle that had been closed long before. That can still happen to a robot that was down at the change.

## Test
`test_a_vehicle_is_led_out_of_a_closed_aisle_after_its_robot_has_restarted`.

## Cost
One write to the robot's disk for each change of the floor.
