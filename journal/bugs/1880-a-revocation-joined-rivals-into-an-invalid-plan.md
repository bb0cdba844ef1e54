# 1880. A revocation joined rivals into an invalid plan

## How it showed
The tester of the operator's tools added a robot in one copy of a stopped site's folder, and an eject station in another. Both got the same UDP address.
One station started on the second plan. `keys revoke --accept rival-plans` then signed a plan with both nodes, and exited with 0. The new station could not start, and a task for it was saved and never delivered.
In the same way, two stations came to share a cell. If one rival had closed the cells of the other's station, the command failed and named no remedy that worked.

## Cause
Only the reader of `site.toml` checked that no two nodes share anything. The fix of [1668](1668-a-rivals-new-station-blocked-revocations.md) made a draft from several plans, which never passes that reader.

## Fix
`SiteFolder.sign`, through which every command makes its plan, refuses one in which an address, a cell, a key or a token is shared. That includes a station on a charger's cell, which one map can't express but two rivals can.
If the rivals clash, `keys revoke` and `keys rotate` change nothing, and say to join them with `plan pull` and `plan apply` first.

## Test
`tests/admin/test_rivals_that_clash.py` makes four kinds of clash, and follows the command's advice until the robot is revoked.

## Cost
While the stations hold rivals that clash, a revocation takes two more commands. If an induct station that only one rival has is part of the clash, the operator must keep it in the join and move the other party, as for 1668.
We chose not to drop one of the two nodes without asking, since a removal is for good and may strand parcels.
