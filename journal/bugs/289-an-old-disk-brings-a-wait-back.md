# 289. An old disk brings back a wait that a pickup had renewed

## How it showed
On the fake site, a parcel ended `no_robot` soon after the one ahead of it was fetched. Its station had restarted on an old disk, and either its wall clock had been set back or the other task had been pruned.

## Cause
The fix of [200](200-a-restart-begins-the-waits-anew.md) looked for a row with a later time of pickup than the record's.

## Fix
The record has no time. It names the tasks that were not yet picked up, and the ledger's highest position. A task that has ended and been pruned since counts as a pickup.

## Test
`test_an_old_disk_brings_back_no_renewed_wait_though_no_time_of_the_pickup_shows_that` in `tests/induct/test_every_task_ends.py`. Both cases fail without the fix.

## Cost
The record has other fields. One of the earlier form is read, and at worst begins its waits anew.

## What was tried and failed
Nothing.

## Attempt to break it
A page of refusals defeated it ([298](298-a-page-brings-an-old-wait-back.md)).
