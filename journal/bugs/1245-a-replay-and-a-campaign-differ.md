# 1245. A replayed seed and a campaign gave different verdicts

## How it showed
The reviewer of the design found that `--seed 861672` printed FAILED, while a campaign counted it among those that `central` leaves open too.

## Cause
Only a campaign ran such a seed on, and tried it with `central`.

## Fix
Both call `followed_up`. The other half of this bug is open: the checker wrongly fails seed 861408.

## Test
`test_open_tasks_are_counted_apart_only_if_central_leaves_some_too` now replays each case too. Two cases fail without the fix.

## Cost
A replay that leaves tasks open takes up to three runs.
