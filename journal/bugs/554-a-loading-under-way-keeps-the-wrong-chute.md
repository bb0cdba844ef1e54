# 554. After a fork, a loading that was under way is joined with the other side's chute (open)

## How it showed
A tester who attacked the fix of [539](539-a-fork-names-the-wrong-chute.md) found it, on real processes. The story is the same, but the station is killed during the lift. The task named the second chute and the label the first, so the parcel went to a reject lane.

## Cause
The row that was set aside has a carrier and no pickup, so its route is not taken. The vehicle already has the label.

## Fix
None.

## Test
`test_a_loading_of_the_losing_side_keeps_its_chute_if_the_belt_still_awaits_it` in `tests/ledger/test_set_aside_rows.py`, whose first case is expected to fail.

## Cost
None.

## What was tried and failed
The route was also taken if the belt still awaited that loading. That mended this story, and was undone. After a restart the belt can't tell a lift from a loading that was only held back. So another tester saw a parcel that had never left its belt go down the chute that it had been redirected from, which is worse than a reject lane.
