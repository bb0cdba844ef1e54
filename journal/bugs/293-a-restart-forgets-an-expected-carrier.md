# 293. A restart forgets that a carrier may come to ask

## How it showed
In a simulation of an idle site with `retention_s` at 10 s, both induct stations restarted 15 s after a task had ended `unconfirmed`. Its carrier still had the parcel 1,500 s later. With the shipped retention it got away in 51 s.

## Cause
The hour in which robots make way ([158](158-no-berth-in-which-to-ask.md)) is kept in memory, and after a restart only the task's row brings it back.

## Fix
None yet.

## Test
`test_also_if_the_stations_have_restarted_since_it_was_pruned` in `tests/sim/test_nothing_waits_for_ever.py` is an expected failure.

## Cost
None.

## What was tried and failed
Nothing was run. Making way for an hour after every start would cost every idle site charge.
