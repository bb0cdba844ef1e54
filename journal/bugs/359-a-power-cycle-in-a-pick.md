# 359. One power cycle in a pick put a robot out of service for good

## How it showed
The tester of the clients found it on real processes. The virtual AGV, with `load_sensor = true`, was killed in a pick, and came back empty. It went to a reject lane, where its drop of nothing
failed until it was given up, and so after every restart of its robot. The task ended `unconfirmed`, and the next parcel was never fetched.

## Cause
That vehicle leaves `loads` out until its first pick. The setting says that it is then empty, but only the check of an idle deck asked for the setting. Everything else took the vehicle for one with no sensor,
and wrote an unknown parcel into the `.deck` file. So did a first pick that was given up, and a lost disk while the vehicle knew a lift and had picked nothing.

## Fix
With the setting, the pilot reads a missing `loads` as an empty one, where it decodes the state. The other three uses of the setting are gone, and `Pose.load_sensor` with them.
A vehicle without the setting is treated as before, which keeps 234, 235, 282 and 299 mended. A file that already has the unknown parcel is cleared at the robot's next start.

## Test
`test_one_that_restarts_empty_in_a_pick_is_told_to_pick_again` and the two after it, in `tests/runtime/test_vda5050.py`. They fail without the fix. The tester's script now delivers both parcels in 24 s.

## Cost
Such a vehicle is now like one that says `loads: []`. It logs `deck_not_true` whenever it is switched on with its robot, but makes no trip for that. If it restarts in a drop and then reports no load, the drop counts as done, which was bug [448](448-a-starting-vehicle-passes-for-empty.md).
So the setting must be true of the vehicle. The virtual AGV's load exists only in its process, and goes with it.

## What was tried and failed
Nothing failed.

## Attempt to break it
A second tester read the fix, and ran the first tester's script again. Nothing was found.
