# 444. A ledger that had used up whole ranges of ballots could lose tasks in a fork

## How it showed
A tester suspected it from reading, and a test showed it. A ledger had used three times 65,536 ballots under one plan. Three stations were then written off behind a cut, a station with a new disk worked with them, and a saved task was lost. With one range used up, none was.

## Cause
The count of ballots had run over into the count of write-offs. So the real write-offs raised no ballot, and both sides went on in the same range.

## Fix
That of [412](412-a-fork-moves-to-new-stations.md). The page of the abandonment tells the sides apart, whichever has the higher ballot. The count can still run over. A replica that the ledger then leaves keeps its rows, as it does when it knows of too few write-offs.

## Test
`test_no_task_is_lost_though_a_ledger_has_used_up_whole_ranges_of_ballots` in `tests/ledger/test_forks.py`, whose cases of three ranges were seen to fail without the fix.

## Cost
That of 412.

## What was tried and failed
Nothing.
