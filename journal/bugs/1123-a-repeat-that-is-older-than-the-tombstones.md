# 1123. A repeat that is older than the tombstones is saved again

It is fixed for a bare repeat. For one that has a new stamp, it is [open](../../docs/known-issues.md).

## How it showed
A reviewer of the known limits named it. Once a station has pruned 262,144 further tasks, a repeat with neither `scanned_at` nor a position is saved as a new task.

## Cause
Such a repeat is, byte for byte, a first submission.

## Fix
Once a ledger has forgotten a task, a submission with no stamp, no position and no `scanned_at` gets 428, which says that it may be a repeat (`ledger/forgotten_tasks.py`).
A ledger that has pruned and has no tombstones is from a release before 0.3.0. Its header now records when that was found, so the 428 and `scanned_at` cover those tasks too.

## What is left
A program that repeats on purpose, weeks later, with a new stamp and no date, is still saved. The Python client and the commands do that if they are called again without `scanned_at`.

These two histories give the station the same disk and the same datagrams (`test_a_forgotten_task_s_repeat_looks_like_a_new_task` in `tests/ledger/test_histories_that_look_alike.py`).

1. The task `p` is saved, ends and is forgotten. Then `p` is submitted with a new stamp.
2. The same happens to `q`, and then `p` is submitted for the first time.

So a station that refuses the first refuses the second. More tombstones, or a Bloom filter behind them, only put that off: a bounded disk can't tell all sets of barcodes apart, and a filter that fills up refuses new tasks.

- Refusing every undated submission would fix it. But no program that follows the manual of 0.3.0 has to send a date. Each would stop for good on the day on which the first tombstone goes, two to five weeks after its site began.
- A client that fills in a date by itself passes that refusal, and gains nothing: a repeat weeks later is a new call, with a new time.

What is left to try is to require `scanned_at` of the calling program from a site's first day. That ends the promise that a first submission by plain `curl` works.
A ledger that has written tombstones under 0.3.0 no longer shows whether an earlier release had pruned it.

## Test
`test_a_bare_repeat_is_never_saved_again` in `tests/induct/test_bounds_keep_answers_true.py`, and `tests/ledger/test_forgotten_tasks.py`.

## Cost
At a station that has forgotten tasks, a bare and undated submission takes a second round trip.
