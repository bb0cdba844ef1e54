# 507. A station that was paused while it waited for `Confirmed` loaded a drained robot

## How it showed
A tester found it on real processes, as a regression from [382](382-a-bench-robot-killed-before-its-pick.md). The station was stopped as its `Confirm` left. The robot was drained, and parked. When the station woke, the robot drove back and picked the parcel up.

## Cause
The station looks at the time, and then waits on its socket for `Confirmed`. It woke in that wait, found the old answer, and sent `Go` in the same step.

## Fix
An answer that is read over 0.25 s after the wait should have ended is no yes. The next step has the true time, and asks again or calls the loading off.

## Test
`test_nor_does_one_that_is_paused_while_it_waits_for_the_vehicle` in `tests/runtime/test_held_loadings.py` fails without the fix at both of the new signals. The tester's script passes.
The tests that strike at each moment of a transfer now have those two signals among their moments.

## Cost
None, unless the station is paused.

## What is left
A pause in the few instructions between that look at the clock and the `Go` is like a `Go` that is late on the link, which is [380](380-a-drained-robot-comes-back-for-an-ordered-loading.md).

## What was tried and failed
Nothing failed.
