# 298. A page of refusals let an old disk bring back a wait

## How it showed
In the story of [289](289-an-old-disk-brings-a-wait-back.md) with a pruned task, after one 404. The parcel ended `no_robot` soon after the one ahead of it was fetched.

## Cause
The stored record notes the ledger's highest position. A page of refusals is a row whose position is `NEVER_PRUNED`, so no horizon or later task ever passed it.

## Fix
Pages are left out of that position.

## Test
`test_an_old_disk_brings_back_no_renewed_wait_though_no_time_of_the_pickup_shows_that` in `tests/induct/test_every_task_ends.py`. Its case with a page and a pruned task fails without the fix.

## Cost
None.

## What was tried and failed
Nothing failed.
