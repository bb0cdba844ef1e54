# 454. A stream that was broken off on purpose was logged as an error

## How it showed
In the audit's runs, stations now and then logged `ASGI callable returned without completing response`.

## Cause
A stream with `follow=false` is left unfinished if the station loses its read quorum halfway, or if the token is revoked, so that it can't pass for whole. Uvicorn then closes the connection, as is meant, but also logs that error.
Those are the only two places that leave an answer unfinished without a traceback. No client lacked a proper answer: integration.md describes this end, and the client raises `Unknown` for it.

## Fix
`BoundedConnection` closes such a connection itself. A route that raises is still logged, as `request_failed`.

## Test
`test_an_answer_that_is_broken_off_never_passes_for_whole_and_is_no_error` in `tests/runtime/test_connection_limits.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.
