# 364. A station that let no reader in pruned outcomes unread

## How it showed
The tester of clients and connectors found it, on real processes. Four stations of twelve were down, and another restarted. It delivered a parcel and pruned its row while it answered 503 to every token. A client that followed the stream never got the outcome.

## Cause
Outcomes aged whenever the ledger had a quorum, but readers were shut out until the plan was confirmed, which takes more stations. It is [bug 8](08-a-paused-station-prunes-unread-outcomes.md) by another way.

## Fix
No outcome ages while the plan is unconfirmed.

## Test
`test_an_outcome_does_not_age_while_the_station_s_plan_is_unconfirmed` in `tests/induct/test_quorum_read.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester only read it.
