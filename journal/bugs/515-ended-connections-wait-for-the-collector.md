# 515. Strangers' connections took 90 MB, where the bound is 64

## How it showed
A tester opened connections from 1,000 addresses. Each sent a large request and 30 more ahead of its answer, and read nothing. The station grew by 90 MB in 200 s, against R3. Before [225](225-a-slow-disk-stalls-a-node.md)'s thread it grew by 60 MB.

## Cause
A connection and its last request, if that had been sent ahead and not begun, referred to each other, so only a full garbage collection freed them, and over a thousand that had ended waited for one. That was so before the thread too.
The rest went with the fix of [513](513-strangers-lock-clients-out.md), presumably as the answers that the station had made ahead of the server.

## Fix
That reference is taken away when the connection is lost. With both fixes the tester's case grew by 48 MB, and stayed there for the 200 s.

## Test
`test_a_connection_that_has_ended_is_freed_without_the_garbage_collector` in `tests/runtime/test_connection_limits.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
513's line alone left 68 MB. One arena for both threads' `malloc` changed nothing, and neither did copying a stranger's body only in its turn.
