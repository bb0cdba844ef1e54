# 16. A loaded vehicle took a second parcel, and put the first down its chute

## How it showed
A robot restarted on an empty disk with parcel A aboard. It was given B, put A down B's chute, and B read `delivered`.

## Cause
The driver believed its deck's file, and ignored the vehicle's `loads`.

## Fix
At its start the driver checks the file against the vehicle: whether it is loaded, the `loadId` that it gave at the end of the pick, and whether it stands where an unfinished lift was.
If they disagree it forgets the file, with its holds. A load that it has no record of, then or later, gets the label `UNKNOWN_PARCEL`, and the robot takes it to a reject lane.
That parcel's task ends `carrier_lost`. A pick from before the restart goes on, on a vehicle that is empty, only if the station still orders it.

## Test
In `tests/runtime/test_transfers.py`: `test_a_parcel_that_is_aboard_after_a_lost_disk_goes_to_a_reject_lane`, with an empty file and two old ones, and
`test_a_deck_file_from_the_middle_of_an_earlier_pick_gives_no_second_pickup`. Each fails without its check.

## Cost
A vehicle that has finished a pick while its robot was down, and has then been pushed away, looks like one with an old file. Its parcel goes to a reject lane, and ends `unconfirmed`.

## What was tried and failed
- Only refusing to load left the vehicle in its berth for ever, with A aboard.
- A vehicle that reports no `loads` can't be checked, and `docs/hardware.md` says so. Sending each such vehicle to a reject lane whenever its file is empty was considered, and not built:
  the virtual vehicle reports no `loads` until its first pick, and fails a drop with nothing aboard, so it would never start work.

## Attempt to break it
The pairs of faults of [bug 12](12-delivered-but-still-on-the-robot.md), which include old and empty deck files on vehicles with a sensor, put no parcel down another's chute.
