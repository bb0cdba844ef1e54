# 506. A robot repeated a drop of nothing for ever

## How it showed
A tester found it on real processes, as a regression from [448](448-a-starting-vehicle-passes-for-empty.md). The vehicle has `load_sensor`, and leaves `loads` out while it is empty.
Its robot was killed in a drop, after the parcel had left. It then ordered that drop again and again, logged nothing, and claimed parcels that it never fetched.

## Cause
The pilot reads a missing `loads` by its aim. In the drop it showed nothing, so after 60 s the robot stopped the lift. With no aim it meant an empty deck, which the robot took for a lift that had moved, and so took the drop up again.

## Fix
A pose says when the deck is only presumed empty. If a drop into a chute has been stopped after its 60 s and that is all that is known, the robot forgets the lift, logs `deck_not_true` and visits a reject lane. It needs no restart.

## Test
`test_so_is_one_whose_drop_keeps_failing_while_it_says_nothing_of_its_load` in `tests/runtime/test_vda5050.py` fails without the fix. The tester's script passes.

## Cost
The robot stands at the chute for a minute, and the task ends `unconfirmed`, which is [511](511-a-drop-that-was-cut-short.md).

## What was tried and failed
Nothing failed.
