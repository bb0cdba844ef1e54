# 1625. A revocation built on the folder's rival

## How it showed
The tester of the plan's fixes ran `keys revoke` from a folder that held a rival, after the stations had revoked another robot. It exited with 2, and named a wrong remedy.

## Cause
No plan that the stations don't run may hold up a revocation. The fix of [1592](1592-a-robots-rival-blocked-revocations.md) kept that rule only for robots' plans.

## Fix
The survey sets aside every rival that no station has proved to run (`Rollout.aside`), and only `plan apply` joins one. The key commands leave the folder's rival in place, since it may be the only record of a revocation.
If stations hold rivals, those commands join them, and leave out what either has revoked. Where a join is impossible, the error says who holds the rival, and that its revocations are not in force under the other plan.

## Test
`tests/admin/test_a_folders_rival.py` and `tests/admin/test_broken_off_commands.py`.

## Cost
The survey waits its full 2 s for a silent station that only a rival has.
