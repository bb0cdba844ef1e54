# 95. A task read `picked_up`, and named no robot

## How it showed
The audit of commit 17072dd read a task that was `picked_up` with `robot: null`.

## Cause
It was not traced by itself. It was taken to be a relative of [13](13-picked-up-but-never-lifted.md): the station wrote the pickup down without the vehicle's word for it.

## Fix
None of its own. With the stand-in belt, the carrier is now committed before the loading is ordered ([18](18-a-second-pickup-from-an-old-belt-file.md)). No audit since has shown it.

## Test
Only the audit's stories of transfers. It has no small test.

## Cost
That of 18.

## What was tried and failed
Nothing.
