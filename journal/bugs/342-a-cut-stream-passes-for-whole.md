# 342. A stream that a revocation cut short passed for whole

## How it showed
The tester of clients and connectors found it, on real processes. A token was replaced while a reader caught up with `follow=false`. It got 2,199 outcomes of 6,000, and no error.

## Cause
The middleware ended every answer whose token was revoked with a proper last chunk.

## Fix
It does that only for a stream that has no end. Any other is broken off.

## Test
`test_an_answer_that_a_revocation_cuts_short_does_not_pass_for_whole` in `tests/runtime/test_revoked_tokens.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
Such a break puts a line in the station's log.

## What was tried and failed
Breaking every stream off logged an error for each follower of a revoked token.

## Attempt to break it
A second tester read it, and ran the first tester's script again. Nothing was found.
