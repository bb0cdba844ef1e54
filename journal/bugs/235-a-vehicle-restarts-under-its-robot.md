# 235. A vehicle that restarted while its robot ran on was told to pick again

## How it showed
With the pilot on explicit time, a vehicle without a sensor restarted in a pick, and got the order again, though it may have had the parcel. One that restarted on its way lost its last lift, and its parcel went to a reject lane when the robot was restarted later.

## Cause
The vehicle was checked only at the robot's start, and the pilot took the last lift only from the vehicle.

## Fix
The pilot keeps the last lift, and puts it into the next order. It reports a restart of a vehicle without a sensor (`Pose.restarted`), and a lift that was under way is then not repeated: whatever is aboard goes to a reject lane.

## Test
`test_a_vehicle_without_a_sensor_that_restarts_in_a_pick_is_not_told_to_pick_again` and the test after it, in `tests/runtime/test_vda5050.py`. They fail without the fix.

## Cost
That task ends `unconfirmed`.

## What was tried and failed
Nothing failed.

## Attempt to break it
It missed a second restart: [282](282-a-vehicle-restarts-twice.md).
