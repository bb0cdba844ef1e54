# 516. During a stall, a flood could push out a connection that had shown a valid token

## How it showed
A tester saw it in the code, and a test then showed it.

## Cause
Only the middleware marked a connection as having a token, and it runs in the station's thread. Until that came to the request, the server's thread of [225](225-a-slow-disk-stalls-a-node.md) took it for a stranger's.

## Fix
The server's thread looks the token up itself, in a set that each plan replaces. That decides only who is dropped and who waits in the line of [513](513-strangers-lock-clients-out.md). What a request may do is still the middleware's to say.

## Test
`test_a_token_keeps_its_connection_from_a_flood_before_the_station_has_seen_it` in `tests/runtime/test_server_thread.py`, which was seen to fail without the fix.
`test_the_servers_thread_knows_the_tokens_of_the_newest_plan` in `tests/runtime/test_revoked_tokens.py` holds the lookup.

## Cost
One more hash for each request.

## What was tried and failed
Nothing.
