# 1911. The advice for clashing rivals goes in a circle

## How it showed
It was found on real processes by the tester of the plans' fix, [1880](1880-a-revocation-joined-rivals-into-an-invalid-plan.md). The site's plan added an eject station. A stray plan, which one eject station held, added an induct station on the same cell.
`keys revoke --accept rival-plans` exited with 2, and said to pull and apply. `apply` said to keep the induct station, but `plan add induct` refused the taken cell. `plan remove` said to close the eject station and apply that first, and that `apply` again said to keep the induct station.
It showed in 2 of 2 runs, and not with different cells. No task is lost, but the robot is not revoked.

## Cause
A join that drops the stray's induct station first has it retired, by stations that have never heard of it, and they refuse. `plan remove` can't accept a risk, so it can't drop the eject station in the same plan. No message names the edit that does.

## Fix
A revocation takes one plan whole if the rivals clash ([4381](../4381-revocations-only-grow.md)). An induct station that only the other plan has needs `--accept stranded:NAME`, and no retirement.

## Test
`tests/admin/test_advice_for_rivals.py` and `tests/admin/test_rivals_that_clash.py`.

## Cost
The tasks of such a station get no outcome, which the operator has to accept.
