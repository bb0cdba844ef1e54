# 505. A task that the losing side had saved between two write-offs was lost

## How it showed
A tester suspected it on reading the fix of [412](412-a-fork-moves-to-new-stations.md), and a test bore that out. The losing side abandons two generations, and saves a task in between. The winner has pruned later numbers. After the heal that task read 404.

## Cause
Rows were set aside under their latest abandonment only. So all that came before it counted as shared with the winner, and as pruned there.

## Fix
A task from between two abandonments is also set aside under the earlier one (`Replica._set_rows_aside`), and the sequencer judges each copy as before.

## Test
`test_a_task_that_was_saved_between_two_write_offs_is_taken_back` in `tests/ledger/test_set_aside_rows.py`, which was seen to fail without the fix.

## Cost
Such rows are kept and offered twice. `SetAsideTaken` has a new field, so that the answer to one offer is not taken for the other's.
