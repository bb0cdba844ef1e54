# 378. After a restart, a nearly full ledger forgot outcomes that were seconds old

## How it showed
A tester who followed up the others' leads found it, on real processes. With `rows_max = 100`, nine cancelled tasks read 404 within 20 s, and a repeat was saved anew.

## Cause
Every outcome from before a start counted as old enough to go, so that restarts could not stop the belt.

## Fix
It counts so only if the wall clock puts it a minute or more from now. A clock that jumps can still make it seem so.

## Test
`test_nor_does_it_forget_one_because_it_has_restarted` in `tests/induct/test_identity.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
A full ledger can refuse for up to a minute after a restart.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester read the fix, and ran the first tester's script again. Nothing was found.
