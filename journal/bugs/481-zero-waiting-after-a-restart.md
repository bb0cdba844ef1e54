# 481. A station that had restarted said `0 waiting` with parcels on its belt

## How it showed
The tester who played the operator found it, on real processes. That is the runbook's signal to stop a drained station. A script did so and retired it, and three saved parcels ended `induct_retired`.

## Cause
A station counts its open rows only as its ledger's primary. Until then it reported the count of an empty list.

## Fix
While it doesn't serve, `waiting` and `carried` are null, `skerry status` prints no counts, and the metrics lack both. The rows on its disk would not do, since that may be old or empty. A retired station still says 0, as it has diverted its parcels.

## Test
`test_a_station_that_is_catching_up_does_not_say_that_its_belt_is_empty` in `tests/induct/test_what_status_is_told.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
Both fields may be null. A client of an earlier release shows such a station as down. They are also null in the record that the client makes up for a silent station.

## What was tried and failed
Nothing.
