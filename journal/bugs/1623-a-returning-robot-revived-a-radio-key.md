# 1623. A returning robot took the fleet back to a revoked radio key

## How it showed
The tester of the plan's fixes started a robot with a higher rival after a `keys rotate --now`. The others took its plan, and its key.

## Cause
A revocation is for good, but a robot checked that only for tokens and nodes' keys.

## Fix
No node takes a plan whose last revocation of the radio's key is older than its own plan's.

## Test
`test_a_robot_takes_no_rival_that_lacks_its_revocation`, which fails without the fix.

## Cost
None.
