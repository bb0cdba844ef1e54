# 1202. An unavailable broker read as a wrong password

## How it showed
The tester of the connectors had a broker answer with return code 3. `skerry status` said to check `username` and `password_file`.

## Cause
Every refusal of a connection counted as one of the user.

## Fix
Only a bad user name or password, and a missing authorization, give the fault `login`. The others give `broker`.

## Test
`test_only_a_refusal_of_the_user_is_called_one` in `tests/vehicles/test_brokers.py`, which was seen to fail without the fix.

## Cost
Nothing: only a fault's name changes.

## What was tried and failed
Nothing failed.
