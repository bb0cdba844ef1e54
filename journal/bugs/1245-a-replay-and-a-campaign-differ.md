# 1245. A replayed seed and a campaign gave different verdicts

## How it showed
The reviewer of the design found that `--seed 861672` printed FAILED, while a campaign counted it among those that `central` leaves open too.

## Cause
Only a campaign ran such a seed on, and tried it with `central`.

## Fix
Both call `followed_up`.

The checker also called two kinds of 503 needless that the ledger's rules demand, and now knows both.

- Seed 861408: a member that has lost its disk is no witness of a generation from before a change of hosts. To count it would take a safety rule away.
- Seed 160000094: a recovery begins again if a member fails in the middle of it, even if enough others are left. So do the checker's 3 s.

Neither excuses anything once every station is back.
Seed 35200099 showed a third: a station whose only mirror is written off before the founding says `lost`, since its new disk looks like a lost one.

## Test
`test_open_tasks_are_counted_apart_only_if_central_leaves_some_too` now replays each case too. Two cases fail without the fix.
`tests/checker/test_recoveries.py` has these rules, each beside the cases that it must not excuse.

## Cost
A replay that leaves tasks open takes up to three runs.
