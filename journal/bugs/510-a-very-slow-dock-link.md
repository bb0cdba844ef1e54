# 510. A dock link whose round trip takes 2 s or more moves no parcel

It is [open](../../docs/known-issues.md).

## How it showed
It is what is left of [508](508-a-slow-dock-link.md).

## Cause
The station gives each round trip 2 s, because a vehicle's hold and its ticket last only 3 s.

## Fix
None yet. Both ends would have to lengthen their times together, which changes the interlock, and lets a station act on older answers.

## Test
`test_even_if_its_round_trip_takes_over_two_seconds` in `tests/runtime/test_held_loadings.py` is expected to fail.

## Cost
None, as nothing has changed.

## What was tried and failed
Nothing has been tried beyond 508.
