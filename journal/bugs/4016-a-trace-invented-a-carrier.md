# 4016. A trace invented a carrier

## How it showed
It was found by the tester who ran a shift by the manual. A parcel ended `chute_full` on its belt with no robot running, and its trace said where its carrier was last seen.

## Cause
The API gave every undeliverable task its station's place as `last_seen`.

## Fix
`last_seen` is null unless the row has had a carrier or a permit. A trace also leaves out the places that earlier releases have archived for tasks with no robot.

## Test
`tests/induct/test_what_a_task_tells.py` and `tests/archive/test_true_figures.py`, under this number.

## Cost
None.
