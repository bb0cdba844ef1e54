# 501. A fork lost a redirect, a priority or a pickup of a task that was still open

## How it showed
A tester found it, in the story of [500](500-a-station-serves-before-it-has-its-rows-back.md). A task from before the cut was redirected behind it, and was delivered to its first chute after the heal.
Another went from `picked_up` back to `waiting`, and its robot took the parcel to the reject lane.

## Cause
The sequencer took a row of a task that it knew only if that had an outcome.

## Fix
An open task gets the other side's route, priority, permits and pickup, unless it has had another carrier here (`set_aside_rows._with_changes_of`). A carrier is taken only with a pickup, since its loading may have been called off.

## Test
`test_a_redirect_and_a_priority_of_the_losing_side_are_kept` and `test_so_is_a_pickup` in `tests/ledger/test_set_aside_rows.py`, which were seen to fail without the fix.

## Cost
A change that got 503 on the losing side may take effect at the heal.

## What is left
If both sides have changed the same thing, the higher version wins, which need not be the later change. And such changes are not taken from written-off stations. Both are part of [bug 6](06-stations-written-off-behind-a-cut.md).
