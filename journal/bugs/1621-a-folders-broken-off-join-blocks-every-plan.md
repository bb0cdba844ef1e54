# 1621. A join from a folder's higher rival, if broken off, blocks every plan (open)

## How it showed
The tester of the plan's fixes broke such a join off, and then ran `plan pull`. Every revocation failed from then on, even after restarts.

## Cause
It is what [1591](1591-a-broken-off-join-blocked-every-plan.md) left: the join skips a version, and the stations then drop the ballots of that version.

## Fix
None has been tried. The join should first take the stations to the rival's version, wherever that is held.

## Test
`test_a_join_that_is_broken_off_blocks_no_revocation` is expected to fail.

## Cost
None.
