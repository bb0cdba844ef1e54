# 616. A stalled robot kept its goal for as long as that belt listed a parcel

## How it showed
A tester who attacked the fix of 606 found it, on real processes. It came with the fix of 586. The robot ignored an urgent parcel at another belt, also once its own station was switched off.

## Cause
It left only a goal that had nothing to fetch, and a dead station's list stays.

## Fix
It tries the stations that have parcels in turn, for 30 s each, until it moves.

## Test
`test_it_also_tries_another_goal_while_its_own_still_has_a_parcel` in `tests/auction/test_stories.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
A vehicle that has stood in a queue for 150 s may be sent elsewhere.

## What was tried and failed
Nothing.
