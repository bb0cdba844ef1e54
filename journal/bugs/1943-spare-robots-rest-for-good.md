# 1943. Spare robots rest for good

## How it showed
A campaign of the fuzzer at commit cd0dfce3 found it, in 32255119. Two parcels wait for 900 s, while all three robots are sound, empty and bound for their belts. No fault is needed.

## Cause
A *spare* robot is one for which no parcel is known to wait. If it finds its berth taken, it rests before it tries again, for longer each time. On a floor with no parking cell it rests on the road, and after 14 s there `jams.leaves_at` has it move on.

`TrafficNavigator._out_of_a_jam` took that for another refusal, and replaced the rest by a new one. From the second refusal on, a rest lasts 22 s or more, so it hardly ever ended. Only news of a parcel cuts it short, and with a radio range of 6 m none reached these robots.

## Fix
A robot that rests with nobody in its way only moves on, and keeps the rest that it has.

## Test
`test_a_spare_robot_comes_back_to_a_belt_on_a_floor_with_no_parking`. With four seeds, its robot stayed away for 900 s in three before the fix, and came at once in all after it.

## Cost
Spare robots come back sooner, which may add to a crowd. Of 580 fresh fuzz seeds with solid robots, 113 reach the changed rule. Their runs last 22,847 s in all, against 22,726 s before: 5 are shorter and 13 longer.

One of them, 30600013, passed before and now gives a carrier up. It has 24 robots in a maze, and is a case of [bug 700](700-a-door-is-not-served-in-turn.md). With the robots' patience varied by up to 4%, it fails in 5 of 10 runs both with and without the fix. Those last 752 s on average, against 705 s.
