# 614. A machine could not hand in a history of over 32 kB

## How it showed
A tester found it with six machines' processes on one computer. The upload got 413, and the run was judged without those histories.

## Cause
The fix of 35 gave every listener one limit on a request's body. No test's history was that large.

## Fix
The test bed's control endpoint exempts that one path, whose body goes to a file.

## Test
`test_a_machine_hands_in_a_history_of_any_size` in `tests/process/test_fleet.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.
