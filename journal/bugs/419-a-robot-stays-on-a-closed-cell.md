# 419. A robot stayed on a cell that a new plan closed

## How it showed
A tester found it on real processes. One plan removed a dead induct station and closed its cell. The four robots that waited there adopted the plan over 20 s late, and until then named claimants for tasks that all others had forgotten.
That broke promise 3 for 23 s. They kept the old radio key for as long.

## Cause
A robot puts off a plan in which its cell can't be reached, since it must find its way out by the old floor. But nothing told it to leave. So one that had a reason to stay kept the old plan: it was idle, drained, charging, in a queue or at a dead chute.

## Fix
While a plan is put off, the robot drives to the nearest cell that is open in both plans and has no station or charger. That comes before any other goal. It adopts the plan at the first open cell that its vehicle reports.

## Test
`tests/site_plan/test_closed_cells.py` has a story for each of those five robots, and all fail without the fix. In the tester's script the longest disagreement is now 0.4 s.

## Cost
The `PlanPort` has one more method. A robot that is passing through a closed aisle leaves by the nearer end, which may be the one behind it.

## What was tried and failed
Nothing failed. A robot still has the old plan while it drives out, and for as long as it can't drive, as in an emergency stop. That is left under [bug 330](330-a-bid-under-the-old-key.md).

## Attempt to break it
A second tester closed a dead-end aisle of 12 cells together with its station. Promise 3 was broken for 4 s, while the robots drove out. So the bug is shortened to that drive, and the rest is listed with [330](330-a-bid-under-the-old-key.md).
