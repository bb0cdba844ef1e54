# 1129. `FAILED` was believed for a pick that had moved the parcel

## How it showed
[An earlier entry](../291-vehicles-that-forget.md) admitted it. A virtual vehicle that says `FAILED` with the parcel aboard then showed a second pickup, both with no load sensor and with one that lags by less than the documented 3 s.

## Cause
A pick may be ordered again only on evidence that it moved nothing. `FAILED` was taken for that, though a vehicle also says it of a pick that was cancelled half way.

## Fix
A failed pick is ordered again only once `loads` has stayed empty for 3 s. Without `loads` it is in doubt, and the vehicle visits a reject lane.
A failed drop is still repeated, since a second drop can move no other parcel.

## Test
`test_a_pick_that_failed_is_ordered_again_only_if_a_sensor_shows_no_load` and `test_a_pick_in_doubt_can_be_wanted_anew_after_the_reject_lane` in `tests/vehicles/test_where_parcels_go.py`, both seen to fail without the fix.
A test in `tests/runtime/test_vda5050.py` expected the repeat with no sensor. It now expects it of a vehicle that says `loads: []`, and only after the wait.

## Cost
With a sensor, a repeat comes up to 3 s later. With none, each failed or cancelled pick costs a trip to a reject lane, and three in a row stop the vehicle. Its task ends `unconfirmed` unless the belt sees the parcel.
A vehicle that says `FAILED` and also shows no load for 3 s is still believed.

## What was tried and failed
At first a pick in doubt could never be ordered again. On real processes, a Modbus belt that still saw the parcel called the robot back for that same lift, and the parcel had not left after 150 s. The ban now ends once the robot has gone on to another lift.
