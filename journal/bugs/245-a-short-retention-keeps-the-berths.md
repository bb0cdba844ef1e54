# 245. With a short retention, a held carrier again finds no berth

## How it showed
With `retention_s` at 10 s, the carrier of [158](158-no-berth-in-which-to-ask.md)'s story still had its parcel after 600 s.

## Cause
Idle robots made way only for `retention_s`, which was over before the carrier came.

## Fix
They make way for an hour, whatever the retention.

## Test
`test_also_if_its_task_has_been_pruned_by_the_time_that_it_asks` in `tests/sim/test_nothing_waits_for_ever.py` fails without the fix.

## Cost
None at the shipped retention.

## What was tried and failed
Nothing.
