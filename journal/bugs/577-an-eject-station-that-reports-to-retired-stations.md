# 577. `skerry status` said that nothing was wrong with a dead eject station whose collectors were retired

## How it showed
A tester of the clients found it, on real processes. Four induct stations of eight were retired, and left in the plan. The eject station that reports to those four was killed, and 100 s later `skerry status` still exited with 0.

## Cause
An eject station reports to four stations of the plan, retired or not. It is not blamed while none of them answers, since they are then problems themselves. But a retired station is no problem.

## Fix
If no induct station is down and some are retired, an open eject station that none of them answers for is listed: it `may be down`. Removing the retired stations from the plan gives it other collectors.

## Test
`test_it_is_a_problem_if_an_eject_station_reports_only_to_retired_stations` in `tests/client/test_status_poller.py`, which was seen to fail without the fix. The tester's script passes.

## Cost
Such an eject station is listed even while it works, until the plan is changed.

## What was tried and failed
Nothing. The alert `EjectSilent` has no figure for such an eject station either, and was not changed.
