# 291. A stranger's challenge draws an answer over the wire's MTU

## How it showed
A fuzzer's challenge of 1,179 bytes drew an answer of 1,228. Nothing raised.

## Cause
Each answer repeats the challenge's key, which could have any length.

## Fix
A challenge whose key is over 32 bytes doesn't decode.

## Test
`test_no_challenge_draws_an_answer_that_is_too_long_for_the_wire` in `tests/site_plan/test_false_pieces.py` fails without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
Keys of 0 to 39 bytes, with five kinds of request, raised nothing and drew no answer that was too long.
