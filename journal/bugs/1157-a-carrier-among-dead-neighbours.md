# 1157. A carrier never got past dead neighbours

## How it showed
The tester of the chutes killed four neighbouring chutes. A carrier whose task had a fifth never reached it, and the task ended `unconfirmed`.

## Cause
The robot went round the same three neighbours, though chutes that share a switch or a power strip fail together.

## Fix
It asks at the nearest chute, then at its task's own, then at the next two. From a dead one it drives straight on, and in the end to the 4th nearest, the 8th and so on (`model/next_door.py`).

## Test
`test_a_carrier_reaches_its_other_chute_though_all_its_neighbours_have_failed` and `test_it_goes_past_dead_neighbours_to_learn_of_a_redirect` in `tests/induct/test_carrier_leases.py`. Both fail without the fix.

## Cost
While every chute of a site is dead, carriers drive round up to about a dozen of them, as far as their batteries afford.

## What was tried and failed
Nothing failed.
