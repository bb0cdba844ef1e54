# 300. A change during a loading that comes to nothing gets 503 (open)

## How it showed
In 1,200 random races of a change of priority with a cancel, a pickup, `no_robot` or a loading that came to nothing. Only the last kind got 503, after 2 s, with "too few replicas of the ledger have answered in time". A redirect does the same. A repeat got 200.

## Cause
`prioritise` and `redirect` in `induct/request_handler.py` try to write only once. A parcel in doubt can't be changed, and when it is back they only wait.

## Fix
None yet. They would have to put that one write off while the parcel is in doubt.

## Test
`test_a_change_in_a_loading_that_comes_to_nothing_is_made_once_the_parcel_is_back` in `tests/induct/test_every_task_ends.py`, expected to fail.

## Cost
None.

## What was tried and failed
Nothing was run.
