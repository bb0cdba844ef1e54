# 1662. A revoked robot kept `skerry status` at 1

## How it showed
It was a tester's lead, which the test below confirmed. A robot with a rival plan was revoked and left running. The stations went on listing its rival.

## Cause
What an operator has taken out of service is no problem. The search for rivals did not ask whose stamp it heard, and such a robot refuses the plan that would stop it.

## Fix
It ignores the stamps of nodes that the station's plan has removed.

## Test
`test_a_revoked_robot_s_rival_is_not_listed`.

## Cost
None.
