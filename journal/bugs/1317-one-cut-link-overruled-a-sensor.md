# 1317. One cut link let a robot's word overrule a chute's sensor

## How it showed
The tester of the core had a parcel fall off a vehicle with no load sensor, and cut the link from one of six replicas to its chute. The task read `delivered`, though the chute's sensor had seen nothing.

## Cause
A robot's word counts only where the chute can't say. Each replica judged that by its own link alone, and one that had no answer in 1.5 s committed the delivery for all.

## Fix
A chute that passes a robot's report on sends its own account with it, so no replica need ask. For a report that comes by another station, a replica also asks by way of all the others.

## Test
`test_one_cut_link_does_not_let_a_robot_overrule_the_chutes_sensor` in `tests/induct/test_false_robot.py`. All four cases fail without the fix.

## Cost
A report that the chute passes on now saves a round trip. One for a chute that is silent costs each replica up to 15 more messages a try.

## What was tried and failed
Nothing failed.
