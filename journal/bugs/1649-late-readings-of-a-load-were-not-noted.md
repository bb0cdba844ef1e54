# 1649. Late readings of a load were not noted

## How it showed
The tester of the transfer fixes had a vehicle read its unique `loadId` 1 s after the pick. Another box then passed for the parcel. And on a very short trip, a load that first showed in its drop ended `unconfirmed`.

## Cause
What a sensor has shown must stand. The id was noted only as the pick ended, and the load of a drop only as that began.

## Fix
`_watch_the_load` notes the id whenever it comes. A vehicle that has shown no load yet waits for its sensor at the chute, as in [1652](1652-a-slow-sensor-missed-a-late-fall.md).

## Test
`test_nor_if_the_parcels_own_id_was_read_only_after_its_pick`, and the test after it.

## Cost
One more write of the deck's file for a late reading.

## What was tried and failed
A load that first showed during the drop was taken as evidence. The last tester had such a stale reading deliver a fallen parcel, so that was undone.
