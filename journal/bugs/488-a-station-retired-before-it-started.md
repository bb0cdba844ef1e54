# 488. A station that was added, never started and then retired stayed "down"

## How it showed
The tester who played the operator found it, on real processes. `skerry status` exited with 1, `skerry cancel` with 3, and a revocation and the station's removal were refused.

## Cause
Clients knew of a retirement only from the station's ledger, and this one had none.

## Fix
`GET /v1/station` names the stations that are retired, and those that were written off. A retired station has no task if nobody holds its ledger, while every other station serves and none was ever written off. Searches, streams and the review of a plan then pass it over.

## Test
`test_a_station_that_was_retired_before_it_ever_started_has_no_task` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too, but that the revocation exits with 3, as it does while any induct station lacks the plan.

## Cost
That answer has two new fields, and a review surveys the stations. A search or a stream with `follow=False` still waits out its patience for that station. While another station is down, or after any write-off, they still end "unknown" until it is removed, since its ledger may then be hidden or lost.

## What was tried and failed
Nothing.
