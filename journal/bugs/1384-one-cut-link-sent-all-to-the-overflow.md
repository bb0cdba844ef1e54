# 1384. One cut link sent all of a station's parcels to the overflow

## How it showed
The tester of the carriers cut one induct station from a chute for which it had no parcel. All its later parcels went to their overflow.

## Cause
Only a chute with tasks was asked by way of the mirrors. One that counted as silent got no task, and so stayed silent.

## Fix
A chute with no task is asked by way of one mirror at a time.

## Test
`test_one_cut_link_sends_no_parcel_to_the_overflow` in `tests/induct/test_changing_chutes.py` fails without the fix.

## Cost
Two more messages every 4 s from each induct station, for each dead chute.

## What was tried and failed
Nothing failed.
