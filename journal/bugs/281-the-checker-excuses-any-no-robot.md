# 281. The checker excused `no_robot` after any hour without a pickup

## How it showed
By reading, in the attempt on [54](54-a-task-that-no-robot-fetches.md).

## Cause
It asked neither what kind of hour that was, nor what the robots did in it.

## Fix
The hour leaves out the time in which the station was stopped or split from its quorum, and up to `standstill_max_s` of emergency stops that held up a living robot.
And there is no excuse if a robot fetched a parcel that came over half an hour later, or was sound and idle for the last half hour.
That last rule is not applied to a fleet with batteries, nor to a robot whose lift has ever failed.

## Test
The tests from `test_time_in_which_the_ledger_cannot_commit_is_no_part_of_that_hour` on, in `tests/checker/test_undeliverable.py`. They fail without the fix.
81 fuzz seeds from 200,000,000 on, with robots or radios that fail for good, still pass. 20 of them end a task `no_robot`.

## Cost
A history's `start` has one more field, `standstill_max_s`.

## What was tried and failed
Nothing failed.
