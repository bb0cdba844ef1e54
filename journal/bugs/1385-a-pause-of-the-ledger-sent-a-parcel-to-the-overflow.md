# 1385. A pause of the ledger sent a parcel to the overflow

## How it showed
The tester of the carriers kept a ledger from committing for 18 s. A parcel went down its overflow, though its own chute had no fault.

## Cause
A robot called its chute silent even if that had answered, and only lacked a permit. It can't know whose fault that is.

## Fix
It names only a chute that did not answer it. The ledger knows by itself whether a chute is cut off.

## Test
`test_nor_does_a_time_in_which_the_ledger_cannot_commit` in `tests/induct/test_changing_chutes.py` fails without the fix, with an outage of 24 s.

## Cost
A carrier that asks before the ledger has noticed a cut is sent back, and asks again a minute later.

## What was tried and failed
Nothing failed.
