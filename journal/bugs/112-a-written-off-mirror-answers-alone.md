# 112. A mirror that was written off answers alone

## How it showed
A site of two stations was split, and the mirror was retired with `--accept-loss`. It went on answering: 404 for a task that was saved afterwards, and `waiting` for one that was cancelled.

## Cause
An only mirror asked no quorum, since nothing is committed without it. That ends when it is written off, which it can't tell from its station's death.

## Fix
The exception is gone.

## Test
`test_an_only_mirror_that_was_written_off_behind_a_cut_denies_no_saved_task` in `tests/induct/test_quorum_read.py`. It fails without the fix. The test that had an only mirror list its dead station's tasks now writes that station off first.
Two beside it hold the rest of what it held: until then there is no list at all, the list is whole once the station is back, and with two mirrors each lists at once.

## Cost
With two replicas, a mirror whose station is down tells only final outcomes of named attempts. Other reads and lists get 503 until the station is back or retired.

## What was tried and failed
Nothing failed. To keep both the reads and their truth takes a third witness, which such a ledger lacks.

## Attempt to break it

In 665 random runs, half of them on two stations, a mirror denied a saved task once. That was on three stations, after an old disk and `retire --accept-loss` of the only other station that had the task, which is bug 6.
