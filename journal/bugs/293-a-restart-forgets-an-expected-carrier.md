# 293. A restart forgets that a carrier may come to ask

## How it showed
In a simulation of an idle site with `retention_s` at 10 s, both induct stations restarted 15 s after a task had ended `unconfirmed`. Its carrier still had the parcel 1,500 s later. With the shipped retention it got away in 51 s.

## Cause
The hour in which robots make way ([158](158-no-berth-in-which-to-ask.md)) is kept in memory, and after a restart only the task's row brings it back. A carrier that came over an hour after the outcome was kept in the same way, with the shipped retention.

## Fix
An idle station also has its robots make way while it hears, from the robots' status reports, that a loaded robot waits in its line. That needs no memory. The hour stays, since it works without a radio.
A station that has forgotten the hour and whose radio is dead too lets the carrier in once the radio is back.

## Test
`test_also_if_the_stations_have_restarted_since_it_was_pruned` and `test_also_if_it_comes_over_an_hour_after_the_outcome` in `tests/sim/test_nothing_waits_for_ever.py` fail without the fix.

## Cost
Idle robots step aside while such a carrier waits, and for up to 20 s more. A false report can cause that too.

## What was tried and failed
Nothing failed. Making way for an hour after every start was not tried, since it would cost every idle site charge.

## Attempt to break it
A tester only read the fix, and found nothing.
