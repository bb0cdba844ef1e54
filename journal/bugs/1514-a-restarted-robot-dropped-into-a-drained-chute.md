# 1514. A restarted robot dropped into a drained chute

## How it showed
The second tester of the connectors stopped a robot in a drop, drained the chute, and started the robot again. Its vehicle had no load sensor.

## Cause
No unloading may begin at a blocked chute. A drop that the vehicle had given up counted as under way, and was ordered anew with no question.

## Fix
The robot first asks the chute. If that is blocked, it visits the reject lane, since a drop that was cut short may have moved the parcel. If the chute is silent for a second, it goes on as before.

## Test
`test_a_restarted_robot_begins_no_drop_anew_at_a_drained_chute`.

## Cost
Such a task ends `unconfirmed`.

## What was tried and failed
Sending the carrier on was considered. A drop of nothing would then read `delivered` at the wrong chute.
