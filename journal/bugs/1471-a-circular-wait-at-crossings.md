# 1471. Three or more vehicles wait for each other at crossings (open, as a part of 940)

## How it shows
Four robots of seed 35,001,082 stand for good ([360](../360-crowds-anywhere.md)). The fixer of traffic found the same on loops whose way out crosses their way in. Of 137 solid layouts of the fuzzer, 29 have room for such a circle.

## Cause
A vehicle must keep out of a crossing that it might not get through. `graph/touching.py` sees to that only for two vehicles. With more, one stands in the crossing and waits for a queue whose head waits for the crossing.

## What was tried and failed
Commit 3ccbd5c2 found each circle of cells in which every vehicle has all its ways barred by the next. The cell in the crossing then touched the one for which it waits, until no circle was left.
That removed all 29, and seed 35,001,082 ended every task. But it took a whole one-way ring for such a circle, which caused [1611](1611-a-ring-with-sidings-took-minutes.md) and [1612](1612-a-whole-ring-came-to-touch.md). Those were worse, so it was undone.

Refusing these layouts would refuse a fifth of them, though many have too few robots to fill their circle.

## Test
`test_robots_do_not_fill_a_loop_whose_way_out_crosses_its_way_in` in `tests/traffic/test_deadlocks.py` is expected to fail.
