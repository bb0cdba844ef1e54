# 178. A drop that was given up read `delivered`

## How it showed
In fuzz seed 153000389, a vehicle with no load sensor gave up a drop that kept failing. After a restart it took the parcel to a reject lane, and the task went from `unconfirmed` to `delivered`.

## Cause
The second mend of [14](14-a-robot-with-a-full-disk-empties-a-belt.md) brought this in. Such a vehicle no longer knows what it carries, so its deck changes to an unknown parcel.
`DropReporter` took any change of the deck at the parcel's chute for a drop, and vouched for it at the next dock.

## Fix
A change to an unknown parcel is no drop.

## Test
`test_a_drop_that_a_vehicle_without_a_sensor_has_given_up_is_never_reported_as_done` in `tests/runtime/test_transfers_with_two_faults.py`. It fails without the fix. The seed passes now.

## Cost
None.

## What was tried and failed
Nothing failed.

## Attempt to break it
Of 798 random stories with jams, restarts, rejects and crashes of the eject station, the 292 with kept deck files had no false `delivered`. Those with old files showed [179](179-an-old-deck-file-after-a-reject.md).
