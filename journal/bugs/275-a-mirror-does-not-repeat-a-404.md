# 275. While a station is down, its mirrors answer no read of a task that doesn't exist (open)

## How it showed
In the site audit's `no-such-task-at-mirrors`, a station of six answers 429 and then 404 for a barcode, and its five mirrors answer 404. The station is killed.
Each mirror then gave 503 for that barcode, against C16, though a token with only the role `read` still got 404. No answer was wrong. It was the same at 7669aca. At 17072dd the story broke nothing.
The audit had missed it, since it asked for an answer only about saved tasks.

## Cause
integration.md gives the rule: a mirror's 404 settles a write, and so waits for the station's word (bug 142). It waits even if that word was given before.
For a barcode that the station has never denied, C16 and C17 pull against each other.

## Fix
None yet.

## Test
`test_a_mirror_repeats_the_404_of_its_dead_station` in `tests/induct/test_bare_writes.py`, expected to fail.

## Cost
None.

## What was tried and failed
Nothing.
