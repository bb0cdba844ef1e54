# 349. Java's HTTP client could not submit a task

## How it showed
The tester of clients and connectors found it, on real processes. It offers HTTP/2 with `Upgrade: h2c`, as `curl --http2` does, and a valid request got 422.

## Cause
The parser skips the body of a request that offers another protocol.

## Fix
The connection parses such a request again, without the offer. `CONNECT` gets 400.

## Test
`test_a_request_that_offers_another_protocol_keeps_its_body` in `tests/runtime/test_connection_limits.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester sent about 24,000 split, pipelined and upgrading requests, and 30,000 mutated ones, to a real station. Nothing was found.
