# 1920. A stand that has lost a parcel goes on

## How it showed
It is what the fix of [1802](1802-a-repeated-pick-gets-the-next-parcel.md) leaves. After a failed pick has knocked a parcel off a stand that goes by order alone, each parcel is carried to the chute of the task before its own. Those tasks end `unconfirmed`.

## Cause
Nothing at such a stand can tell which parcel is at its head, or hold one back.

## Fix
A pick that has failed or was cut short is not repeated. Its vehicle says so, its task ends `unconfirmed`, and the stand [stops until a person has named its head](../2140-a-blind-stand-stops.md).

## Test
`test_a_failed_pick_stops_a_bare_stand_until_a_person_has_named_its_head`, and the others in `tests/vehicles/test_retried_picks.py`.

## Cost
The stand stands still until somebody comes, even if the parcel is where it should be.

## What was tried and failed
Two designs were thought through, and not built. The task could end with no repeat of its pick. Or the stand could stop until the robot is restarted.
Both go wrong in the likelier case, in which the parcel has not fallen: unless a person takes it off in time, the next task's pick gets it, and reads `delivered`.
