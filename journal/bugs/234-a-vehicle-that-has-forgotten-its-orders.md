# 234. A vehicle that had forgotten its orders bore out an old deck file

## How it showed
It is what was left of [179](179-an-old-deck-file-after-a-reject.md). After a power cut, a vehicle without a sensor was taken for empty if its old file named no parcel, and repeated the pick of a file from its first after a power-on. One with a sensor kept the unused holds of such a file.

## Cause
Every power cut left the same last lift, none, so a file from after one fitted the vehicle after the next. And a vehicle without a sensor looks just like one that reports no `loads` until its first pick.

## Fix
A pilot whose vehicle knows no last lift makes an id up, which no file has. A vehicle that then reports no `loads` goes to a reject lane, unless the robot's file says `load_sensor = true`.

## Test
`test_a_vehicle_without_a_sensor_that_has_forgotten_its_orders_may_have_anything_aboard` and `test_one_with_a_sensor_takes_up_no_hold_from_before_it_forgot_them` in `tests/runtime/test_vda5050.py`. They fail without the fix.

## Cost
A new setting. A vehicle without a sensor makes one trip to a reject lane each time that it is switched on, the first time too.
The virtual AGV needs the setting, since 179 found that its drop of nothing keeps failing.

## What was tried and failed
At first the deck's file recorded whether the vehicle had a sensor. That left the bug wherever the file was empty, or from before the first pick.
