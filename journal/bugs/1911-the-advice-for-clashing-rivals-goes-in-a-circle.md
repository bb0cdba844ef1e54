# 1911. The advice for clashing rivals goes in a circle (open)

## How it showed
It was found on real processes by the tester of the plans' fix, [1880](1880-a-revocation-joined-rivals-into-an-invalid-plan.md). The site's plan added an eject station. A stray plan, which one eject station held, added an induct station on the same cell.
`keys revoke --accept rival-plans` exited with 2, and said to pull and apply. `apply` said to keep the induct station, but `plan add induct` refused the taken cell. `plan remove` said to close the eject station and apply that first, and that `apply` again said to keep the induct station.
It showed in 2 of 2 runs, and not with different cells. No task is lost, but the robot is not revoked.

## Cause
A join that drops the stray's induct station first has it retired, by stations that have never heard of it, and they refuse. `plan remove` can't accept a risk, so it can't drop the eject station in the same plan. No message names the edit that does.

## Fix
None has been tried. The fix of 1880 stays, since the command signed an invalid plan before it.
The way out is to delete the eject station from `site.toml` and the map by hand, add the induct station, and apply with `--accept rival-plans --accept stranded:NAME`. The site then loses a running chute for good, to keep a station that never ran.

## Test
`tests/admin/test_advice_for_rivals.py` follows the advice until it repeats itself, and is expected to fail.

## Cost
None, as nothing has changed.
