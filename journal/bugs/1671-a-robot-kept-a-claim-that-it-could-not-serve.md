# 1671. A robot kept a claim on a parcel that it could no longer take

## How it showed
The tester of the plan's fixes took a capability from a robot that had claimed a parcel which required it. The robot stood at that dock for about 120 s, and held its claim on an ordinary parcel too.

## Cause
A robot may hold a claim only on a parcel whose requirements it meets. That was checked when it bid, and never afterwards.

## Fix
Each revision of the bundle withdraws the claims that don't fit.

## Test
`test_a_robot_gives_up_a_parcel_that_a_new_plan_no_longer_lets_it_take`.

## Cost
A revision compares one mask for each claim that the robot holds. That was not measured.
