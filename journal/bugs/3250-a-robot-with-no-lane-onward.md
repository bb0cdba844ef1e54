# 3250. A robot stood for good on a cell that no lane leaves

## How it showed
With navigators alone, on 2 of 122 random LIF layouts (seeds 35,400,189 and 35,400,230). Nobody was in the robot's way.

## Cause
A robot may leave a jam against the lanes. That can end on a cell from which no lawful step leads on. Its next search then found no route, and only a robot that is blocked may break the rules.

## Fix
If there is no lawful route, it takes any.

## Test
`test_a_robot_drives_on_from_a_cell_that_no_lane_leaves`.

## Cost
A second search, where the first has found nothing.
