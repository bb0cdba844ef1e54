# 1316. A missed pick read `delivered`, though the belt still saw the parcel

## How it showed
The tester of the core had a vehicle with no load sensor miss its pick. If its `Ended` was lost, or its chute was 2 s away, the task read `delivered`. At 3 s it ended `carrier_lost`, with the parcel diverted from the belt.

## Cause
The belt refuted a pick only 2 s after `Ended`. The carrier's arrival at a chute, or its report of a rejection, counted as a pickup whatever the belt saw.

## Fix
An arrival while the belt's sensor has not seen the parcel leave marks the row as in [1101](1101-a-parcel-that-has-not-come-is-lifted.md), so the task ends `unconfirmed` unless another sensor sees the parcel.
A rejection then shows no pickup, so the task ends `no_robot` if the belt sees the parcel.

## Test
`test_a_missed_pick_is_not_delivered_if_its_end_goes_unheard` and `test_nor_is_it_lost_with_a_carrier_whose_chute_is_near`.

## Cost
None.

## What was tried and failed
Nothing failed.
