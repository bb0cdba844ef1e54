# 618. A stalled robot that gets free turns straight back to the blocked berth

## How it showed
A tester who attacked the fix of 616 found it, on real processes. It is older than that fix. A pallet blocked one berth, and a parcel of the same priority at another belt was not delivered in 320 s.

## Cause
Moving ends the stall, and the robot then bids for the nearest parcel again.

## Fix
The goal that it gave up in the stall is barred while another station has parcels, until the robot is loaded or five minutes have passed.

## Test
`test_one_that_gets_free_does_not_turn_straight_back_to_where_it_stalled` in `tests/auction/test_stories.py`.

## Cost
None.

## What was tried and failed
Nothing was tried.
