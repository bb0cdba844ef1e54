# 355. A robot that was lifting a parcel was removed with no objection

## How it showed
The tester of the operator's tools found it, on real processes. The robot stopped with the parcel aboard, and the task ended `unconfirmed`.

## Cause
The review looked only for tasks that read `picked_up`. Since bug 13's fix, a parcel that is being lifted reads `waiting`, with no robot.

## Fix
The filter `robot` also finds the tasks whose loading is that robot's, and the review objects to any open task that it finds.

## Test
`test_a_parcel_that_is_being_lifted_is_listed_for_its_robot` in `tests/runtime/test_transfers.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
A robot that only claims a parcel can't be removed either, until it is drained. A list for a robot can have a task whose `robot` is null.

## What was tried and failed
Letting such a task read `claimed` would name a crashed robot beyond its lease, against promise 5.

## Attempt to break it
A second tester attacked it on real sites, and found nothing. By reading, a robot that is not drained can still be loaded between the review and the plan's arrival. Two tries missed that moment.
