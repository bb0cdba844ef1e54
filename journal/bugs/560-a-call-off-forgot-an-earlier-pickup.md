# 560. A restored station forgot a pickup that a vehicle had just told it of, and ordered a second

## How it showed
A tester who attacked the fix of 543 left it as a lead, and a test on virtual time then showed it. So did real processes, with a disk that filled. A lone station is restored to before a pickup, and the carrier misses the roll call.
It later comes to the dock, and answers the `Ask` with a hold that starts nothing. If it is drained just then, or the commit is slow, or the belt's file can't be written, another robot is told to pick the parcel.

## Cause
Only `confirm` knew what such a hold means. A call-off for any other reason, or a failed write, put the parcel back on offer.

## Fix
The belt notes such a loading as past, as it does one from the roll call, even if its disk fails. The station never calls a past loading off. The special case in `confirm` is gone.
A station with no mirror also stops showing the task as waiting, and asks the eject station for its receipt, as in 495.

A station that never reads that `Held`, because it has turned to another robot, still knows nothing. That is [79](../../docs/known-issues.md).

## Test
`test_a_pickup_that_only_a_vehicles_held_has_shown_is_not_forgotten_again` in `tests/runtime/test_held_loadings.py`. Its three cases were seen to fail without the fix. The fourth shows what is left, and is expected to fail.

## Cost
A captured robot that gives such a hold keeps that one loading through a drain or a slow commit, and at a station with no mirror that task, and any list that has it, then reads 503 until it ends. It could already make the task end `unconfirmed`.

## What was tried and failed
Nothing.
