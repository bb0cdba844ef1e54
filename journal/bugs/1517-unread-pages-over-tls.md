# 1517. Unread pages passed the bound of memory over TLS

## How it showed
The tester of the clients had 500 clients each ask for one page over TLS, and read nothing. The station grew by 194 MB, against a bound of 96.

## Cause
The fix of [1203](1203-slow-readers-pass-the-bound-of-memory.md) counted the connections whose writing was paused. asyncio's TLS layer hands a whole answer to TCP, and pauses only the next.

## Fix
A connection also counts as stalled by what its TCP transport holds, and the TLS layer passes that transport's pause on.

## Test
`tests/runtime/test_unread_answers_over_tls.py`, which fails without the fix.

## Cost
None for clients that read.
