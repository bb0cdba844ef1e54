# 35. A stranger's requests could take any amount of memory

## How it showed
With no token, five requests with long trailers took an induct station to 1.7 GB. One long head did the like to the console.

## Cause
The limits belonged to the station's API alone, and counted nothing after a request's head. A request that was answered before it ended left its connection with no timer.
Trailers were also added to the request's headers.

## Fix
The limits moved into `http_server/`, and every server has them: [bounds.md](../../docs/bounds.md#http) lists them. Bytes after the head count, whatever they are, and so do a head's fields.
Requests that wait behind another stay unparsed. One check a second drops each connection that is late, idle or not reading. Trailers are ignored.
A station takes requests without a valid token one at a time.

## Test
`tests/runtime/test_connection_limits.py`: `test_each_part_of_a_request_is_bounded`, and the tests of trailers, early answers and unread answers. They fail without the fix.
Floods of 2,000 connections, of five kinds, added at most 44 MB to a station, or 68 MB with TLS. Meanwhile a client with a token waited up to 0.6 s, on a busy machine.

## Cost
A head may have 100 fields, and the requests sent ahead 32 kB. The console's and the control endpoint's bodies may have 32 kB, where it was 1 MB.
A stream whose reader takes nothing for 75 s is dropped, and has to resume from its last event.

## What was tried and failed
The limits on bytes and time were not enough. With 512 strangers who asked for `/openapi.json` 32 times each and read nothing, the station grew by 108 MB and a client with a token waited 2 s.
So only 32 such connections may have unread answers, and strangers take turns.

## Attempt to break it
Floods of idle connections, long heads, unread answers, upgrades and junk were sent to a real station, with and without TLS, and to the console. Nothing stopped, and each served afterwards.
TLS hellos that announce 128 kB took a station 139 MB above its start, where the bound is 96. Now only 128 connections may be in their handshake, and the same floods add 54 MB
(`test_few_connections_may_be_in_their_handshake`). The cost: in a burst or a flood from one host, a handshake is dropped once 128 newer ones are under way. The console had more: bug 128. The dashboard shares its server, and was not flooded.
