# 581. A 403 said that an earlier try of a redirect had changed nothing

## How it showed
The tester of the operator's tools found it, on real processes. A redirect's answer was lost, its repeat got 422, and a plan then lowered the token's role. The next repeat raised `Refused`.

## Cause
The fixes of 531 and 546 each named one status.

## Fix
No refusal speaks for an earlier try of a change that can be replaced. That takes the list of statuses away.

## Test
`test_no_refusal_says_that_an_earlier_try_of_a_redirect_changed_nothing` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
Such a call stays `Unknown`, as in 531.

## What was tried and failed
Nothing.
