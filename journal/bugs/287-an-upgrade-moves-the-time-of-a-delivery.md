# 287. An upgrade can move the time of a delivery

## How it showed
A mirror's disk was given the row that an earlier release could leave there: delivered, not yet numbered, and with the mirror's own time. After its restart the task's `ended_at` was that time. On real sites of one and three stations that were upgraded in step, no time changed.

## Cause
The join of two deliveries keeps the later time (bug 115). The earlier release kept that of the numbered one.

## Fix
Outcomes are joined by one total order again: by kind, then by whether they have a time, then by cursor. So a numbered time beats one that is not numbered, as in the earlier release.

## Test
`test_the_time_of_a_delivery_stands_though_an_earlier_release_left_a_mirror_another` in `tests/induct/test_quorum_read.py`, which was an expected failure.

## Cost
If a receipt was written behind a cut while its carrier's report was numbered, the delivery is numbered again. The stream then has it twice, with the same times ([273](273-a-delivery-gets-its-time-later.md)).

## What was tried and failed
A join that keeps the greater cursor, and the numbered time unless that is missing, is not associative. The ledger rests on that, so the cursor now goes with its time.

## Attempt to break it
A tester showed with state folders of 17072dd that this only turned the bug round: see bug 370.
