# 345. A repeated `cancel()` ended the barcode's next attempt

## How it showed
The tester of clients and connectors found it, on real processes. A cancel's answer was lost, the tote came again, and the same call on the same client cancelled that attempt too.

## Cause
Each call read anew which attempt was the newest.

## Fix
The client remembers the attempt of a change that ended `Unknown`, until a repeat of it is answered. A command can't remember, so it prints the options with which to repeat it.

## Test
`test_a_repeated_change_stays_with_the_attempt_that_its_first_try_meant` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
A program that never repeats such a call, and later makes the same call for a newer attempt, gets the answer about the older one. The returned task says which, and `attempt=` avoids it.

## What was tried and failed
Nothing.
