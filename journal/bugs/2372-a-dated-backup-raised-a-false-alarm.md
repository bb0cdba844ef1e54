# 2372. A dated backup raised a false alarm

## How it showed
An operator copied each file of the state folder to its own name with `-20270110` at the end. At its next restart, the whole site said `lost`.

## Cause
The disk took every file whose name began like a mark and ended in a digit for a mark. The copy's date read as the number of a commit that the disk lacked.

## Fix
A mark's whole name has to match (`runtime/drivers/restore_mark.py`). This costs nothing.

## Test
`test_nothing_else_is_taken_for_a_restore` in `tests/runtime/test_restore_mark.py`.
