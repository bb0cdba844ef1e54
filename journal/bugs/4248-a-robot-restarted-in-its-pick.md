# 4248. A robot restarted in its pick

## How it showed
The tester of the operator's tools changed `radio.mtu` during a pick at a stand. The robot's restart cancelled the order, the task ended `unconfirmed`, and the stand stopped.

## Cause
A robot adopted every plan at its next step.

## Fix
It puts off a plan that would restart it while it holds still for a station or lifts. Other plans are adopted at once, since the dock link needs both ends on one plan.

## Test
`test_a_robot_finishes_its_lift_before_it_restarts_for_a_plan`.

## Cost
Such a plan waits for at most one lift and 10 s.
