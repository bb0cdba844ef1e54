# 437. A repeated `cancel()` raised `Refused` though the task was cancelled

## How it showed
A tester who attacked the fix of [345](345-a-repeated-cancel-ends-the-next-attempt.md) found it, on real processes. The first answer was lost, and the token was then revoked.

## Cause
The repeat first reads the newest attempt, and that read's refusal was passed on.

## Fix
While such a call is in doubt, a refused read raises `Unknown`.

## Test
`test_a_refused_read_says_nothing_of_a_change_that_is_being_repeated` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester showed that an answer about any other attempt ended the doubt, so that a later repeat cancelled a third. Now only an answer about the attempt in doubt does. Until then that call needs `attempt=`.
