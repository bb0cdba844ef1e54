# 533. A gateway's own 200 ended the doubt about a write

## How it showed
A tester saw it in the code. The call raised `Unknown`, but the client had forgotten the try, so its repeat was not guarded. The commands exited with 0.

## Cause
The answer's shape was checked only after its status had settled the write, and by the commands not at all.

## Fix
A success for a write of a task counts as no answer unless it holds a task. That goes for submissions too. The answers to drains and retirements were left to [561](561-a-gateways-200-passed-for-a-drain.md).

## Test
`test_a_command_does_not_take_a_gateways_200_for_a_stations` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.
