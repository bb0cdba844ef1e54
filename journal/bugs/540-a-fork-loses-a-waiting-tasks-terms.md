# 540. After a fork, a waiting task lost its priority and its cutoff

## How it showed
A tester who attacked the fixes of bugs 500 to 505 found it, on real processes. A station saved a task with priority 7 on the losing side, and restarted with its disk as the cut healed. The task then had priority 0 and no `saved_at`, and the station said `lost`.

## Cause
It adopts the parcel from its belt before it looks at the rows that it has set aside.

## Fix
An adoption takes the terms, the salt and `saved_at` from the row that the station has set aside (`HeldLedger._adopt`). The rest of that row is taken back as before.
At first it also marked no gap, which caused [551](551-an-old-disk-of-the-losing-side-denies-a-task.md). The station says `lost` again.

## Test
`test_a_waiting_task_of_the_losing_side_keeps_its_terms` in `tests/ledger/test_set_aside_rows.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What is left
The row still counts as adopted. So a repeat with another priority or cutoff gets 200 and not 409, and see [550](550-an-adopted-task-is-not-loaded.md).
A station that comes back without that disk adopts the parcel from its label alone. That is part of [bug 6](06-stations-written-off-behind-a-cut.md), and has a test that is expected to fail.
