# 1471. Three or more vehicles waited for each other at crossings

## How it showed
Four robots of seed 35,001,082 stood for good ([360](../360-crowds-anywhere.md)). The fixer of traffic found the same on loops whose way out crosses their way in. Of 137 solid layouts of the fuzzer, 29 had room for such a circle.

## Cause
A vehicle must keep out of a crossing that it might not get through. `graph/touching.py` saw to that only for two vehicles. With more, one stood in the crossing and waited for a queue whose head waited for the crossing.

## Fix
`graph/circular_waits.py` finds each circle of cells in which every vehicle has all its ways barred by the next. The cell in the crossing then touches the one for which it waits, until no circle is found. None of the 137 layouts has one now.
This is a rule of the floor, which a real vehicle has to keep by itself, as it does for other cells that touch.

## Test
`test_robots_do_not_fill_a_loop_whose_way_out_crosses_its_way_in` in `tests/traffic/test_deadlocks.py` fails without the fix. Seed 35,001,082 now ends every task, and its longest stand is 100 s in place of 818 s.

## Cost
Such a crossing takes one vehicle at a time. The racetrack has as many touching cells as before. Reading 120 random layouts took 4.6 s in place of 3.6 s, and the same ones were refused.

## What was not done
We could have refused these layouts. But that is a fifth of them, and many have too few robots to fill their circle.
A circle in which a vehicle has two ways, each barred by another vehicle, is not found. That stays a part of [bug 940](940-jams-on-tracks.md).
