# 525. An added station waited for a dead one, though three others had ledgers

## How it showed
A tester attacked the fix of [469](469-a-grown-site-forgets-a-drain.md), which had caused this. A site of three grew to six, and its first station died before the last two started.
Those two answered 503 until they were restarted, and no robot could be drained.

## Cause
A station learned who had a ledger only from the answer that ended its greeting. It never heard of a ledger that was founded after that.

## Fix
While it has no ledger, and the one silent station is not covered, it greets again those that had no ledger.

## Test
`test_an_added_station_learns_that_others_have_founded_their_ledgers_since_they_answered_it` in `tests/site_plan/test_earlier_places.py`. It fails without the fix.

## Cost
One greeting a second to each of those stations, while that wait lasts.

## What was tried and failed
Nothing failed.
