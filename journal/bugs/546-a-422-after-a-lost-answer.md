# 546. A redirect that had taken effect raised `Refused` with 422

## How it showed
A tester who attacked the fixes of bugs 524 to 533 found it, on real processes. Its answer was lost, another client replaced it, and its eject station was closed. The repeat was refused.

## Cause
The fix of 531 covered only 409.

## Fix
A 422 after an unanswered try is `Unknown` too.

## Test
`test_nor_does_a_422_say_it_of_a_redirect` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix.

## Cost
A redirect to a wrong station stays `Unknown` if its first try got no answer.

## What was tried and failed
Nothing.
