# 243. A loading that comes to nothing is resumed for ever

## How it showed
A fake belt held a loading, said that nothing had moved, and took it up again each time. The task never ended. The shipped belt was not seen to do that.

## Cause
Each resumption began a new wait, and a parcel's wait on the belt ends no task that is in doubt.

## Fix
A loading is not resumed once its parcel has waited its longest. The task then ends `unconfirmed`.

## Test
`test_a_task_ends_though_its_held_loading_is_resumed_in_vain_for_ever` in `tests/induct/test_every_task_ends.py` fails without the fix.

## Cost
None.

## What was tried and failed
Nothing.
