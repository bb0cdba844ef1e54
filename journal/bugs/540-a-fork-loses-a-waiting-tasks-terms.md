# 540. After a fork, a waiting task loses its priority and its cutoff (open)

## How it showed
A tester who attacked the fixes of bugs 500 to 505 found it, on real processes. A station saved a task with priority 7 on the losing side, and restarted with its disk as the cut healed. The task then had priority 0 and no `saved_at`, and the station said `lost`.

## Cause
It adopts the parcel from its belt before it looks at the rows that it has set aside.

## Fix
None yet. **A fix is left to try:** an adoption could take the row that was set aside, with a new serial.

## Test
`test_a_waiting_task_of_the_losing_side_keeps_its_terms` in `tests/ledger/test_set_aside_rows.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was tried.
