# 227. A station whose belt's file forgets a lift doesn't learn that the parcel has left

## How it showed
In the audit's story `belt-forgets-a-lift`, a station got back an old `.belt` file during a lift, while the parcel's chute was away. The task read `waiting`, and with `queue = 1` the station answered 429 though its belt was empty.

## Cause
That of [bug 119](119-a-belts-file-forgets-a-loading.md). Only the belt's file had the hold, so the station couldn't ask the vehicle how the lift had ended.

## Fix
That of bug 119: the station takes the loading up again from its ledger.

## Test
`test_a_station_learns_the_end_of_a_lift_that_its_belts_file_has_forgotten` in `tests/runtime/test_transfers_with_two_faults.py`. It fails on commit 7669aca, with `waiting` and 429.

## Cost
None of its own.

## What was tried and failed
Nothing failed.
