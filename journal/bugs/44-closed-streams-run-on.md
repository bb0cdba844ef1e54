# 44. Closed streams ran on

## How it showed
A reader asked for the stream of outcomes, sent a second request behind it, and hung up. The stream polled for good, and thousands of them starved the station.

## Cause
Uvicorn tells only a connection's newest request that it has closed, and stops reading while a request waits behind another.

## Fix
A connection is always read, and its end cancels every request on it.

## Test
`test_a_closed_connection_ends_every_request_on_it` in `tests/runtime/test_connection_limits.py`. It fails without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
A client that closed its half after asking for `/healthz` no longer got an answer: bug 129.
