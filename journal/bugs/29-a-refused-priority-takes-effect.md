# 29. A change of priority is refused, and takes effect

## How it showed
A change of priority moved a parcel ahead, and a robot took it before the change was committed. The client got 409, which means that nothing changed.

## Cause
`Intake.prioritise` gave 200 only while the parcel was on the belt.

## Fix
It waits until the row's priority is committed. If that is the level asked for, and a request has set it, the answer is 200 even after the pickup, as for a redirect.

## Test
`test_a_priority_that_a_pickup_overtakes_is_not_refused` in `tests/induct/test_quorum_read.py`. It fails without the fix.

## Cost
A repeat of such a change after the pickup gets 200, where it got 409.

## What was tried and failed
Nothing failed.

## Attempt to break it
The random clients of [28](28-answers-go-back.md) changed priorities and routes, and none that had been shown went back. Refusals were checked by reading the code only, which found none that follows a lasting change.
