# 1920. A stand that has lost a parcel goes on (open)

## How it showed
It is what the fix of [1802](1802-a-repeated-pick-gets-the-next-parcel.md) leaves. After a failed pick has knocked a parcel off a stand that goes by order alone, each parcel is carried to the chute of the task before its own. Those tasks end `unconfirmed`.

## Cause
Nothing at such a stand can tell which parcel is at its head, or hold one back.

## Fix
None yet. The stand would have to stop until a person has said which parcel is at its head, and there is no command for that.

## Test
`test_the_next_parcel_is_not_carried_in_place_of_a_fallen_one` is expected to fail.

## Cost
None, as nothing has changed.

## What was tried and failed
Two designs were thought through, and not built. The task could end with no repeat of its pick. Or the stand could stop until the robot is restarted.
Both go wrong in the likelier case, in which the parcel has not fallen: unless a person takes it off in time, the next task's pick gets it, and reads `delivered`.
