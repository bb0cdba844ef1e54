# 239. A stream vouches for a cable that is dead

## How it showed
A lone station takes an open stream as a sign that its wire works ([50](50-a-lone-station-ends-no-task-unless-polled.md)). In a network namespace, a stream was still open 30 s after its interface went down.

## Cause
The kernel repeats an unacknowledged segment for about a quarter of an hour.

## Fix
A connection whose client acknowledges nothing for 75 s is dropped (`TCP_USER_TIMEOUT`, so only on Linux). That is well within `give_up_s`.
A request from the station's own computer no longer counts, unless the station's address is on loopback.
Nor does one from a second network: the kernel's route to the client has to leave from the station's address on the wire (`runtime/wire_routes.py`).

## Test
`test_a_stream_ends_when_its_cable_dies` in `tests/runtime/test_troubled_networks.py` fails without the fix. `test_nor_while_a_client_that_does_not_need_that_cable_keeps_asking` in `tests/induct/test_quorum_read.py` shows what a station does with such a client. `tests/runtime/test_local_clients.py` and `test_only_a_client_that_is_reached_by_the_wire_shows_that_it_works`, which has two real interfaces, tell the clients apart.
The last replaces an expected failure on the fake site, which has no networks and was simply told that the client counts.

## Cost
A client that is cut off for over 75 s has to connect again.
A lone station off loopback, all of whose clients are on its own computer, behind a proxy there or on a second network, takes 65 minutes to give up its eject stations if all of them are dead. So does one whose address on the wire is not the one that its routes choose, such as a second address of an interface.

## What was tried and failed
Nothing else was run. If no request from the station's own computer counted, even on loopback, a site on one computer would wait an hour at a dead chute, which is bug 50 again.

## Attempt to break it
A tester ran it with a real second network, and it held. The test of the remote client is weaker than the expected failure that it replaced: it checks the predicate, and not that `launch.py` passes the wire's address.
`test_and_only_such_a_client_makes_a_real_station_give_up_its_chute` now does that with a real station on two networks, and was seen to fail when `launch.py` left the address out.
