# 4265. A stand-in delivered beside a real vehicle's file

## How it showed
It was found by the tester of defaults and records. A robot's file got a real vehicle, and `plan apply` was forgotten. That robot refused to start, so no station heard of it, and a stand-in reported deliveries.

## Cause
The fix of 2002 took away the stand-in's look at the files beside its own, and the test of that.

## Fix
Both are back.

## Test
`test_a_stand_in_that_comes_first_is_refused`, with a file beside it.

## Cost
None.
