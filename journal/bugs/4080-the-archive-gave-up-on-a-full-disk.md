# 4080. The archive gave up for good on a full disk

## How it showed
It was found by the tester of records. On a disk with no free inode it exited with 2, after which its unit never starts it again.

## Cause
SQLite says only that it can't open the log's file, and that counted as bad input.

## Fix
That error gives status 3 if the folder and the file may be written.

## Test
`tests/archive/test_true_figures.py`, under this number.

## Cost
None.
