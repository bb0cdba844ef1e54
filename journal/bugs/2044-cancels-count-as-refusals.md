# 2044. Cancels that succeed use up a token's refusals (open)

## How it shows
A token that saves and cancels tasks in batches for some minutes gets 503 "too many refusals and 404s", though it has been refused nothing.

## Cause
A cancel that names no attempt is about the newest, so its answer says that no higher attempt is saved. `induct/requests/task_writes.py` records that as a refusal, so that no late copy of a submission can contradict it. Each is kept for ten minutes. Once the table holds 57,344, a token that has over 1,024 of them gets 503 in place of more (bug 1167).

## Test
`tests/induct/test_flood_of_refusals.py` shrinks the table to 64, saves and cancels 70 tasks, and is expected to fail. It passes if each cancel names its attempt.
