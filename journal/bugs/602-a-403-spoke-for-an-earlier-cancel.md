# 602. A 403 said that an earlier try of a cancel had changed nothing

## How it showed
A tester who attacked the fix of 581 found it, on real processes. The answer was lost, the same client cancelled the barcode's next attempt, and its role was lowered. The repeat raised `Refused`.

## Cause
The other attempt's answer cleared the doubt about the barcode, and only changes with a body went by their own earlier tries.

## Fix
Of all refusals, only a cancel's 409 speaks for an earlier try.

## Test
`test_another_attempts_answer_settles_nothing_about_a_cancel` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.
