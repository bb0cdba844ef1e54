# 1244. Tests depended on timing, or on fresh random examples (partly fixed)

## How it showed
The reviewer of the design found them by reading, and measured no rates.

## Cause
They slept for a fixed time and then looked once. And 33 of 34 property-based tests drew new examples in each run.

## Fix
- Under `make`, and so in CI, every property-based test draws fixed examples.
- The story of the dead hosts in `tests/runtime/test_troubled_networks.py` waits for each datagram. Nothing is sent twice, so a dropped one still fails it.
- Bug 225's test in `tests/runtime/test_slow_disks.py` waits until the robot's sync has stalled, and then watches the claim for six leases. It used to look once, 25 s after the disk was told to stall.

## What is open
These are unchanged, and no test has been repeated under load to measure its rate:

- `test_one_of_two_machines_is_killed_and_rejoins` needs a restarted robot to win a parcel within its load.
- `tests/process/test_fleet.py` needs promise 3's 2 s in real time, beside other tests.
- `tests/runtime/test_day.py`, `tests/runtime/test_sorting_site.py` and `tests/drivers/test_whole_hall.py` have limits by the wall clock.
- `test_and_its_view_of_the_claims_keeps_up` looks once after 12 s. That is promise 5's own limit, so a longer wait would be less strict.

## Cost
Only plain `pytest` finds new examples from run to run. The product is unchanged.
