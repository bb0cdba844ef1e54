# 2410. A parcel was diverted because its robot had been removed

## How it showed
The fuzzer found it, in seed 140912091, which fails in the same way on 0.4.0. A robot agreed to a pick and was then removed from the plan.
Its parcel waited on a belt that can withdraw parcels, and four other robots were at work. The task ended `no_robot`. If the lift had begun, it would have ended `unconfirmed`.

## Cause
A removed robot can't tell what it did, so the station ended its loading after 15 s in doubt. A belt withdraws a parcel only after 13 s and the time of a lift, or 60 s more if the lift had begun.
So the shorter limit won whenever a lift takes over 2 s.

## Fix
The shorter limit no longer holds for a loading that the belt can withdraw. That one waits as it does for a robot that has died, and its parcel goes to another.

## Test
Both cases of `test_a_parcel_whose_robot_is_removed_from_the_plan_goes_to_another` fail without the fix.

## Cost
If such a belt also loses track of the parcel, the task now ends after `give_up_s`, and not after 15 s.

## What was not tried
A longer constant would not do, since the 15 s count from the start of the doubt, and the belt's wait from the vehicle's last sign.
Asking whether the belt still sees the parcel would not either: its sensor is unread for a moment during the withdrawal.
