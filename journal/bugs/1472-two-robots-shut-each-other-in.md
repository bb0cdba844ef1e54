# 1472. Two robots in dead ends shut each other in

## How it showed
The fixer of traffic ran navigators alone on the tracks of seed 35,300,077. Two robots came out of dead ends that meet at one junction, and stood for good.

## Cause
Each stood on a cell that touched the other's next one. Two that meet head on are left to the rules of traffic, and those let a robot back out only to a mouth. Neither had one behind it.

## Fix
A robot with no way back, whose cell touches another track, backs into its dead end after the usual patience. It goes to the nearest cell that touches no other track, or else to the end. On a grid no cells touch, so nothing changes there.

## Test
`test_one_of_two_that_come_out_of_dead_ends_and_bar_each_other_makes_way` in `tests/traffic/test_deadlocks.py` fails without the fix. Its second case failed with our first attempt, which backed only to a cell that touches nothing.

## Cost
A robot that is kept in such a dead end for another reason drives a few cells back and forth about every 15 s.
