# 1151. A chute stayed full behind one cut link

## How it showed
The tester of the chutes cut one induct station from a full chute, and emptied that. The station called it full for as long as the cut lasted, and its first-in, first-out belt stood.

## Cause
Mirrors relayed the chute's answers, so it never counted as silent. But they did not relay its state.

## Fix
Each `Report` carries the chute's state. A station whose news of a blocked chute is late also asks by way of its mirrors, in turn.

## Test
The last two tests of `tests/induct/test_blocked_chutes.py`, for a chute that is emptied and one that fills. Both fail without the fix.

## Cost
A `Report` is about 35 bytes longer, and names 9 tasks at most in place of 12. Each station sends one more message every 2 s about a blocked chute that is silent.

## What was tried and failed
Nothing failed.
