# 1934. A new disk goes on with tasks that have ended

## How it showed
A tester of the ledger wrote two stations of three off behind a cut, and the open tasks ended. The third then started on an empty disk, and reached the written-off but no eject station.
Those tasks read `waiting` again. One was cancelled though its parcel had been delivered, and a robot was ordered to pick another a second time.

## Cause
The fix for [1125](1125-a-new-disk-goes-on-with-the-written-off.md) made such a station wait for its keepers before it saved or denied a task. But the tasks that it had got from the written-off were just as doubtful.

## Fix
It does not become the sequencer, and gives no answer from its own ledger, until its keepers have vouched. That takes the place of three separate checks.
The fuzzer's operator now confirms the plan for this wait too, as the station's 503 tells it to.

## Test
`tests/ledger/test_write_offs_keep_answers_true.py`. One story there had expected a cancel to succeed during the wait. It now expects 503, and 200 after the wait.

## Cost
While most keepers of a station on a new disk are silent, the parcels on its belt wait too, and no task of it is given up. That lasts until a keeper answers, or an operator confirms the plan.
