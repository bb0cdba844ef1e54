# 4203. A redirect acted after later answers

## How it showed
The tester of the core split the wire three and three. A redirect of a carried parcel got 503, and a repeat of the submission then got 200 with the old chute. After the heal, the parcel went down the new one.

## Cause
Such a redirect first leaves a proposed route in the row. No client is shown that field, so no answer waited for it.

## Fix
The answer to a write waits while its task has a proposed route that may yet be opened (`ReadEvidence.supports`). Reads go on.

## Test
`test_no_write_is_answered_while_a_redirect_that_got_503_may_yet_act` in `tests/induct/test_late_redirects.py`.

## Cost
If a chute's permit has crossed the proposal and that chute is silent, writes about that one task get 503 until it answers or the task is given up.
