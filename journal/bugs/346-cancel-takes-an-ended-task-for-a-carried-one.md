# 346. `skerry cancel` exited with 0 while the parcel was being carried

## How it showed
The tester of clients and connectors found it, on real processes. The barcode had also been submitted at another station, and cancelled there.

## Cause
With no task on a belt, the command took the one that was saved last, even if another was still open.

## Fix
It then refuses to guess, and names both.

## Test
`test_a_command_does_not_take_an_ended_task_for_one_that_is_being_carried` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
Such a command needs `--induct` and `--attempt`.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester read it, and ran the first tester's script again. Nothing was found.
