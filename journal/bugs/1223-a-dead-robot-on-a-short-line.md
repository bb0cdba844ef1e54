# 1223. A dead robot on a line of one cell closed a chute

## How it showed
The tester of the floor killed a solid robot on a chute's only cell of line. The berth was free and open on two sides, but the next carrier never entered it.

## Cause
A robot that finds the tail taken tries the head every third time, in case a dead robot fills the line. With one cell, those are the same.

## Fix
At such a line, that try is for the berth, by a route that avoids the line.

## Test
`test_a_dead_robot_on_a_line_of_one_cell_does_not_close_the_chute` in `tests/sim/test_solid_robots.py` fails without the fix.

## Cost
At a line of one cell, a robot that has been refused twice may get into the berth before one that waits. Other lines are as they were.

## What was tried and failed
Nothing failed.
