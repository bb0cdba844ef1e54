# 113. A damaged log loses tasks unnoticed

## How it showed
One byte was changed in the log of a disk that had not been closed. It opened as sound, with 0, 2 or 9 of its 10 commits. So did a file that was cut to nothing, with none.

## Cause
SQLite takes the first bad frame for a torn tail. The disk is then an old one, which mirrors mend, and which a lone station can't tell.

## Fix
None yet.

## Test
`test_a_damaged_log_hides_no_loss` in `tests/runtime/test_sqlite_disk.py`, expected to fail.

## Cost
None.

## What was tried and failed
No mend was written. A sound frame that follows on a commit beyond the bad frame would prove the damage. That check must hold the file's lock and yet come before SQLite, which deletes the log when it closes.
