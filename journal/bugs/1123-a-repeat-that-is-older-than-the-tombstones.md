# 1123. A repeat that is older than the tombstones is saved again

## How it showed
A reviewer of the known limits named it. Once a station has pruned 262,144 further tasks, a repeat with neither `scanned_at` nor a position is saved as a new task.

## Cause
Such a repeat is, byte for byte, a first submission.

## Fix
Once a ledger has forgotten a task, it answers 422 to any submission with no `scanned_at` and no position, unless the belt's scanner shows that barcode with no task.
That refusal binds only undated copies, so plain `curl` can add the date and needs no stamp.
So that nobody is surprised, every example sends the date, and the header notes the last undated submission. `skerry status` shows that from the first one, and it and an alert call it a problem once half of the tombstones are used.
Neither the client nor the commands fill the date in, since a repeat would get a new one. The test bed's load sends each parcel's time of arrival.

## The first fix
Once a ledger has forgotten a task, a submission with no stamp, no position and no `scanned_at` gets 428, which says that it may be a repeat (`ledger/forgotten_tasks.py`).
A ledger that has pruned and has no tombstones is from a release before 0.3.0. Its header now records when that was found, so the 428 and `scanned_at` cover those tasks too.

## What the first fix left
A program that repeats on purpose, weeks later, with a new stamp and no date, was still saved. The Python client and the commands did that if they were called again without `scanned_at`.

These two histories give the station the same disk and the same datagrams (`test_a_forgotten_task_s_repeat_looks_like_a_new_task` in `tests/ledger/test_histories_that_look_alike.py`).

1. The task `p` is saved, ends and is forgotten. Then `p` is submitted with a new stamp.
2. The same happens to `q`, and then `p` is submitted for the first time.

So a station that refuses the first refuses the second. More tombstones, or a Bloom filter behind them, only put that off: a bounded disk can't tell all sets of barcodes apart, and a filter that fills up refuses new tasks.

- Refusing every undated submission would fix it. But no program that follows the manual of 0.3.0 has to send a date. Each would stop for good on the day on which the first tombstone goes, two to five weeks after its site began.
- A client that fills in a date by itself passes that refusal, and gains nothing: a repeat weeks later is a new call, with a new time.

To require `scanned_at` from a site's first day would end the promise that a first submission by plain `curl` works. So the refusal was chosen after all, with weeks of warning.
A ledger that has written tombstones under 0.3.0 no longer shows whether an earlier release had pruned it.

## Test
`tests/induct/test_bounds_keep_answers_true.py`, `tests/induct/test_undated_submissions.py`, `tests/drivers/test_parcels_without_tasks.py` and `tests/ledger/test_forgotten_tasks.py`.

## Cost
A program that sends no date stops after 262,144 tasks at a station, or at the upgrade if the station is past that. While undated submissions come, the header is written once an hour.
