# 95. A task read `picked_up`, and named no robot

## How it showed
The audit of commit 17072dd read a task that was `picked_up` with `robot: null`.

## Cause
It was not traced by itself. It was taken to be a relative of [13](13-picked-up-but-never-lifted.md): the station wrote the pickup down without the vehicle's word for it.

## Fix
None of its own. With the stand-in belt, the carrier is now committed before the loading is ordered ([18](18-a-second-pickup-from-an-old-belt-file.md)). No audit since has shown it.

## Test
`test_a_task_that_reads_picked_up_names_its_carrier` in `tests/runtime/test_transfers.py`.

## Cost
That of 18.

## What was tried and failed
Nothing.
