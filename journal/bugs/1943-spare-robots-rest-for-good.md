# 1943. Spare robots rest for good (open)

## How it showed
A campaign of the fuzzer at commit cd0dfce3 found it, in 32255119. Two parcels wait for 900 s, while all three robots are sound, empty and bound for their belts. No fault is needed.

## Cause
A *spare* robot is one for which no parcel is known to wait. If it finds its berth taken, it rests before it tries again, for longer each time. On a floor with no parking cell it rests on the road, and after 14 s there `jams.leaves_at` has it move on.

`TrafficNavigator._out_of_a_jam` takes that for another refusal, and replaces the rest by a new one. From the second refusal on, a rest lasts 22 s or more, so it hardly ever ends. Only news of a parcel cuts it short, and with a radio range of 6 m none reached these robots.

## Fix
None yet. A robot that rests with nobody in its way should move on, and keep the rest that it has. Tried as a patch, that passes the test and the seed. It was not measured on crowds, which these rests are there to thin out.

## Test
`test_a_spare_robot_comes_back_to_a_belt_on_a_floor_with_no_parking` is expected to fail. With four seeds, its robot stayed away for 900 s in three, and with the patch came at once in all.

## Cost
None, as nothing has changed.
