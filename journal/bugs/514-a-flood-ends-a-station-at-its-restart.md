# 514. With 550 descriptors, a flood of connections ended a station that restarted for a plan

## How it showed
A tester gave a station the 550 descriptors of bounds.md, opened connections without pause, and changed `radio.mtu` again and again. The station ended with `Too many open files`, by the 19th restart in each of three runs.

## Cause
Since [367](367-a-restart-for-a-plan-drops-requests.md) the server goes on accepting between incarnations, so it took the descriptors that the old one had just closed.
It also accepted the next 16 connections before the sockets of the 16 that it had dropped were closed, so its peak was 566.

## Fix
Dropped connections are closed before more are accepted. And a server keeps only as many connections as leave the process 32 descriptors, by the limit that it has when it starts. An idle station has 22.
The tester's case then bore all 25 restarts.

## Test
`test_connections_leave_the_process_its_other_descriptors` in `tests/runtime/test_connection_limits.py`, which was seen to fail without the fix.

## Cost
With a limit of 550 a station keeps 502 connections, and not 512.

## What was tried and failed
Nothing.
