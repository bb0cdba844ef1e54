# 345. A repeated `cancel()` ended the barcode's next attempt

## How it showed
The tester of clients and connectors found it, on real processes. A cancel's answer was lost, the tote came again, and the same call on the same client cancelled that attempt too.

## Cause
Each call read anew which attempt was the newest.

## Fix
The client remembers the attempt of a change that ended `Unknown`, until a repeat of it is answered. If a newer attempt has come meanwhile, it raises `BadInput` and asks for `attempt=`. A command can't remember, so it prints the options with which to repeat it.

## Test
`test_a_change_that_may_be_a_repeat_does_not_guess_between_two_attempts` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. Both testers' scripts now end with that `BadInput`, and change no parcel.

## Cost
Such a call has to name its attempt.

## What was tried and failed
The first fix kept to the older attempt. A second tester then had a program that never repeated the call, and later meant the newer one: `cancel` returned, and the parcel was delivered. The client can't tell the two apart.
