# 2044. Cancels that succeeded used up a token's refusals

## How it showed
A token that saved and cancelled tasks in batches for some minutes got 503 "too many refusals and 404s", though it had been refused nothing.

## Cause
A cancel that names no attempt is about the newest, so its answer says that no higher attempt is saved. That was recorded as a refusal, so that no late copy of a submission could contradict it. Each was kept for ten minutes, and counted against its token (bug 1167).

## Fix
Such an answer is now a note, on the same pages, of which only the latest 4,096 are kept. `RecentWrites` already covered every answered barcode for half an hour, also after a restart, so the ten minutes had added nothing.

## Test
`tests/induct/test_flood_of_refusals.py` shrinks the table to 64, and saves and cancels 70 tasks.

## Cost
None.
