# 239. A stream vouches for a cable that is dead

## How it showed
A lone station takes an open stream as a sign that its wire works ([50](50-a-lone-station-ends-no-task-unless-polled.md)). In a network namespace, a stream was still open 30 s after its interface went down.

## Cause
The kernel repeats an unacknowledged segment for about a quarter of an hour.

## Fix
In part. A connection whose client acknowledges nothing for 75 s is dropped (`TCP_USER_TIMEOUT`, so only on Linux). That is well within `give_up_s`.
A request from the station's own computer no longer counts, unless the station's address is on loopback.
It is still open for a client on another computer that reaches the station by a second network.

## Test
`test_a_stream_ends_when_its_cable_dies` in `tests/runtime/test_troubled_networks.py` fails without the fix. `test_nor_while_a_client_that_does_not_need_that_cable_keeps_asking` in `tests/induct/test_quorum_read.py` has both kinds of client, and the second is an expected failure. `tests/runtime/test_local_clients.py` tells them apart.

## Cost
A client that is cut off for over 75 s has to connect again.
A lone station off loopback, all of whose clients are on its own computer or behind a proxy there, takes 65 minutes to give up its eject stations if all of them are dead.

## What was tried and failed
Nothing else was run. If no request from the station's own computer counted, even on loopback, a site on one computer would wait an hour at a dead chute, which is bug 50 again.
