# 3350. A robot that stands in a line does not notice that a parcel waits for it

This bug is fixed. It cost time, and no answer was wrong.

## How it showed
We found it by reading, while tracing [the waits behind stopped robots](../3350-belt-waits-with-solid-robots.md). On a site without batteries, a robot stood behind a dead one in a belt's line while a parcel waited for it.

## Cause
A robot passes a dead one soon only if it is awaited. Its navigator learnt that at the vehicle's next report, since a new claim does not wake it.
A vehicle that stands reports nothing unless its charge changes. So the robot waited for the 120 s after which even an idle one passes.

## Fix
A robot that is blocked in a line looks again every second (`robot/traffic/visit.py`).

## Test
`tests/sim/test_a_stopped_robot_in_a_line.py`, whose robots have no batteries.
