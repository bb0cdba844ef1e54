# 1515. A vehicle that was switched off in a pick held its belt

## How it showed
The second tester of the connectors switched a vehicle off in its pick, and left its robot running. The belt stood for 270 s, and the parcel was given up.

## Cause
A robot should say only what it knows. It went on saying that the lift had begun, and each time the belt's wait began anew.

## Fix
Once its pick is late, a robot that doesn't hear its vehicle falls silent about it. The belt then withdraws the loading as from a dead robot, and the robot asks before it goes on.

## Test
`test_a_loading_is_withdrawn_from_a_vehicle_that_its_robot_no_longer_hears`.

## Cost
None without that fault. The belt stands for about 90 s.

## What was tried and failed
Nothing failed.
