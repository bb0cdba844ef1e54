# 28. A mirror, `earlier` and a repeat go back on an answer

## How it showed
With the wire split three from three, a task read `picked_up` at its station and then `waiting` at a mirror. A mirror showed a cancelled attempt as open under `earlier`. A cut-off station answered a repeat with `picked_up` after a mirror had said `delivered`.

## Cause
A status mixed committed fields with ones that were only written. A read asked the quorum for one attempt and showed all. A repeat asked nobody.

## Fix
A status is built from the committed row alone. Every answer waits, by the path of [5](05-a-mirrors-list-omits-saved-tasks.md), until what a read quorum holds of its task is committed. A read of a later attempt waits for read repair.
A request may so be decided many times before it is answered, and `Intake` notes that a client has had its 201 only when that is sent.

## Test
In `tests/induct/test_quorum_read.py`: `test_a_pickup_is_told_only_once_it_is_committed`, `test_a_mirror_that_lags_shows_no_ended_attempt_as_open` and `test_a_station_that_is_cut_from_its_mirrors_answers_503`. All fail without the fix.

## Cost
Repeats, changes and refusals take one more round trip on the wire, and get 503 without a read quorum. A first submission takes none. While a ledger can't commit, a parcel that was picked up or became overdue meanwhile reads 503 at its station.

## What was tried and failed
Nothing failed.

## Attempt to break it
Random clients read, listed, repeated, changed and streamed at every station of the fake site, and each answer was held against all that had been told before its request.
367 runs of two minutes had 1 to 6 or 10 stations, up to 25% loss and 0.4 s of delay, pauses, splits, one-way cuts, full, old and empty disks, and retirements. No state, route or priority went back, and no saved task was denied.

In two runs `last_seen` went back from the eject station to the belt, because the evidence left that field out. It is now included
(`test_a_mirror_that_lags_does_not_take_a_carrier_back_to_where_it_was_seen_before`, which fails without that). And `ended_at` can change: see [115](115-the-time-of-a-delivery-changes.md).
