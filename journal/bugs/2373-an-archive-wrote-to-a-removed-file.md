# 2373. An archive wrote to a removed file

## How it showed
`archive.db` was removed while `skerry archive` ran. The process went on, and its last word stayed "Up to date". Every later outcome went into a file that had no name, and would have been lost once the stations pruned it.

## Cause
SQLite keeps its file open, and the archive never looked at the path again.

## Fix
Before each batch, the writer checks that its path is still the file that it opened. If not, the command ends with status 3, and systemd starts it again on the file that is there now. This costs two `stat` calls a batch.

## Test
`test_it_ends_if_its_file_is_removed_or_replaced_and_does_not_write_where_nobody_reads` in `tests/archive/test_follower.py`.
