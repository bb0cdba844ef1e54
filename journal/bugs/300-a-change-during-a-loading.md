# 300. A change during a loading that comes to nothing gets 503

## How it showed
In 1,200 random races of a change of priority with a cancel, a pickup, `no_robot` or a loading that came to nothing. Only the last kind got 503, after 2 s, with "too few replicas of the ledger have answered in time". A redirect does the same. A repeat got 200.

## Cause
`prioritise` and `redirect` in `induct/request_handler.py` try to write only once. A parcel in doubt can't be changed, and when it is back they only wait.

## Fix
They put that one write off while the parcel is in doubt.

## Test
`test_a_change_in_a_loading_that_comes_to_nothing_is_made_once_the_parcel_is_back` in `tests/induct/test_every_task_ends.py`, which was an expected failure.

## Cost
None. A loading that is in doubt for all of `answer_s` still gives 503, as it does to a cancel, and its `detail` still names the replicas.

## What was tried and failed
Nothing.

## Attempt to break it
A tester only read the fix, and found nothing.
