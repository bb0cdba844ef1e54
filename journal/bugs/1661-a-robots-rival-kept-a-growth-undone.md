# 1661. A robot's rival kept a growth from being done

## How it showed
It was a tester's lead, which the test below confirmed. The `plan apply` that is repeated to finish a growth exited with 1 or 2 while a robot held a rival.

## Cause
A robot's rival is joined only by a command that has nothing else to do. Following a growth did not count as such work.

## Fix
It does, unless the operator asks for the join with `--accept rival-plans`.

## Test
`test_a_robot_s_rival_does_not_keep_a_growth_from_being_done`.

## Cost
None.
