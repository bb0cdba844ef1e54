# 238. A later load with the same name bore out an old deck file

## How it showed
On the fake site, with a vehicle that gave every load one name, a parcel went to the reject lane and ended `unconfirmed`. The robot then restarted with the next parcel and the file of the first, and delivered it as the first.

## Cause
A `loadId` that matched overruled the vehicle's last lift. But a tote's number comes again, and so may a barcode.

## Fix
The name counts only if the vehicle has forgotten its last lift, and the robot's file says `unique_load_ids = true`.

## Test
`test_an_old_deck_file_is_not_believed_because_a_later_load_has_the_same_name` in `tests/runtime/test_transfers_with_two_faults.py`. It fails without the fix.

## Cost
A new setting. Without it, a vehicle that has a power cut together with its robot takes its parcel to a reject lane.

## What was tried and failed
Going by the name after any power cut left the bug in that case.
