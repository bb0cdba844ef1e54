# 1670. A stray station's rival outweighed the site's plan

## How it showed
The tester of the plan's fixes lowered a token's role and took a capability from a robot. One eject station then started with a rival of a higher version. `keys revoke --accept rival-plans` gave both back, and there was no way to revoke without that.

## Cause
A change must build on the plan that the site runs. Of the stations' rivals, the commands took the highest version, whoever ran it. So did `plan pull`. The join also did not count a lowered role as a revocation.

## Fix
`Rollout._newest` puts the rival of the most induct stations first, for every command. A key command gives a token the lowest role that any of the stations' rivals has for it.

## Test
`tests/admin/test_a_stray_stations_rival.py`.

## Cost
The plan from which the rivals were made is not at hand. So a role that one has raised looks like a role that the other has lowered, and must be raised again. The command shows that change before it is accepted.

## What was tried and failed
Keeping only the capabilities that both rivals give was considered. It would remove one that the site has added, and end the parcels that wait for it. So a capability that only the other rival took away stays, which is shown and needs `--accept rival-plans`.
