# 234. A vehicle that had forgotten its orders bore out an old deck file (partly open)

## How it showed
It is what was left of [179](179-an-old-deck-file-after-a-reject.md). After a power cut, a vehicle without a sensor was taken for empty if its old file named no parcel, and repeated the pick of a file from its first after a power-on. One with a sensor kept the unused holds of such a file.

## Cause
Every power cut left the same last lift, none, so a file from after one fitted the vehicle after the next.

## Fix
A pilot whose vehicle knows no last lift makes an id up, which no file has. The file also records whether the vehicle's last lift ended with no word of `loads`. If so, the vehicle goes to a reject lane after every power cut.

The bug is left where such a vehicle has a file that is empty, or from before its first pick. It then looks exactly like a new one.

## Test
`test_a_vehicle_without_a_sensor_that_has_forgotten_its_orders_may_have_anything_aboard` and `test_one_with_a_sensor_takes_up_no_hold_from_before_it_forgot_them` in `tests/runtime/test_vda5050.py`. With an empty file the first is expected to fail.

## Cost
The deck file has one more field. A vehicle without a sensor makes one trip to a reject lane each time that it is switched on.

## What was tried and failed
Sending every such vehicle to a reject lane, new ones too, passed the test with the empty file. It was taken back, since the virtual AGV reports no `loads` until its first pick, and 179 found that its drop of nothing keeps failing.
A setting that says which kind a vehicle is would close the case.
