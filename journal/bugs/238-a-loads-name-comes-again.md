# 238. A later load with the same name bore out an old deck file (partly open)

## How it showed
On the fake site, with a vehicle that gave every load one name, a parcel went to the reject lane and ended `unconfirmed`. The robot then restarted with the next parcel and the file of the first, and delivered it as the first.

## Cause
A `loadId` that matched overruled the vehicle's last lift. But a tote's number comes again, and so may a barcode.

## Fix
The name counts only if the vehicle has forgotten its last lift. The bug is left in that case, so it now takes a power cut of the vehicle as well.

## Test
`test_an_old_deck_file_is_not_believed_because_a_later_load_has_the_same_name` in `tests/runtime/test_transfers_with_two_faults.py`. It fails without the fix, and with a power cut is expected to fail.

## Cost
None.

## What was tried and failed
Nothing else was tried in code. Never going by the name would close it, and would send the parcel of every vehicle that has a power cut to a reject lane.
