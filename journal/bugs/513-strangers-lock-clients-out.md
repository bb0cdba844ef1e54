# 513. One stranger's process kept new connections unanswered

## How it showed
A tester kept 800 connections with no token, and sent a body of 30 kB in chunks of one byte on each, again after every answer. A submission on a new connection got no answer in 30 s, against B9.

## Cause
The middleware answers one stranger in each turn of the station's event loop. That had paced the parsing too, until [225](225-a-slow-disk-stalls-a-node.md) moved it to another thread.
Hundreds were then answered during one turn of the server, whose next turn parsed hundreds of bodies. It accepts only 16 connections in several turns.

## Fix
The server's thread hands the station one request with no valid token at a time. The turn ends with the station's first word, so a stranger who withholds a body or reads nothing can't keep it.
Waiting in a line that moves doesn't count towards the 503 of a stall. If the station does stall, all in the line get their 503 in time, one in each turn.

In the tester's case a submission on a new connection then took 0.7 to 0.9 s. Before there was a thread it took 0.9 to 2.1 s.

## Test
`test_strangers_go_to_the_station_one_at_a_time_and_a_client_with_a_token_passes_them` in `tests/runtime/test_server_thread.py`, which was seen to fail without the fix. The two after it hold the rules of the line.

## Cost
`/healthz` needs no token, so it waits in that line. Under two floods of 500 connections it took 1.5 and 2.9 s, and with no thread 0.7 and 1.5 s. Those are single requests on a busy machine.
Under a flood of new connections from its own address it was dropped once, where with no thread it was answered after 4 s.

## What was tried and failed
Pacing only the answers mended the tester's case too. It was not kept, since the station then makes hundreds of answers that wait in memory.
