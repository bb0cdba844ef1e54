# 1123. A repeat that is older than the tombstones is saved again

This bug is [open](../../docs/known-issues.md).

## How it showed
A reviewer of the known limits named it. Once a station has pruned 262,144 further tasks, a repeat with neither `scanned_at` nor a position is saved as a new task.

## Cause
Such a repeat is, byte for byte, a first submission.

## What was considered
A refusal is possible, so the bug can be fixed. None was built, for these reasons.

- A 428 for a submission with no stamp stops only a copy that was delayed on its way. A client that repeats on purpose takes the stamp, and is saved.
- Refusing every submission that has neither field does fix it. But the Python client and the commands send neither by default. They would all stop on the day on which the first tombstone goes, about five weeks after a site began.
- A client that fills in either field by itself passes that refusal, and gains nothing: a repeat weeks later is a new call, with a new time.

What is left to try is to require `scanned_at` of the calling program from a site's first day. That changes the API.
