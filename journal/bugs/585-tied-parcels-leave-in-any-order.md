# 585. Parcels that came within a second of each other can leave in either order (open)

## How it showed
The tester of clients and connectors found it, on real processes. docs/auction.md says so, but docs/integration.md and promise C27 give the order of arrival with no exception.

## Cause
It is by design: [tied parcels](../09b-bursts.md#parcels-that-came-together-are-tied) leave with their own claimants, so that robots that overtake each other need no new claims.

## Fix
None. Setting `tie_s` to 0 would give a strict order. That entry measured it: three times as many changes of a settled claimant in a burst. Promise 3 already breaks in bursts when processors are short (64), which is the worse bug, so the ties stay.

## Test
`test_parcels_leave_in_the_order_of_their_arrival_however_near_together_they_came` in `tests/auction/test_stories.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was tried anew.
