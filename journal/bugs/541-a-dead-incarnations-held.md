# 541. An eject station took a dead incarnation's `Held` for the restarted carrier's

## How it showed
A tester who attacked the fix of bug 508 found it, on real processes. A carrier was killed as it agreed to unload, and its dock link stalled for 1.7 s. It came back, was never asked again, and the task ended `unconfirmed`.

## Cause
Since 508 a question stays open for 2 s. It outlasted the robot's visit, so the old answer was taken in the new one. A vehicle says nothing of a hold that it has inherited.

## Fix
Each visit begins with a new question.

## Test
`test_an_answer_from_a_carriers_earlier_visit_orders_no_unloading` in `tests/runtime/test_held_loadings.py`, which was seen to fail without the fix. The tester's script passes in 3 runs of 3.

## Cost
The `Chute` port has a new method, `ask_afresh`.

## What was tried and failed
A test that really restarts the robot passed on the old code too, since no new visit began in that rig. So the test begins the visit by hand.
