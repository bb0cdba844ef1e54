# 367. A station that restarted for a plan closed waiting requests with no answer

## How it showed
The tester who checked every promise found it, on real processes: a new `radio.mtu` under load left 26 requests unanswered, against B9.

## Cause
The restart within the process dropped every connection at once.

## Fix
Waiting requests are given up first, and their 503s get 50 ms to leave. That left those that came during the restart itself, which [the second fix](#the-second-fix) mends.

## Test
`test_a_request_that_waits_gets_its_503_before_the_station_restarts_for_a_plan` in `tests/runtime/test_changes.py`, which was seen to fail without the fix.

## Cost
Such a restart takes 50 ms longer.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester sent about 8,000 requests across six such changes. Four were dropped and four were refused a connection, in the restart itself.
The audit saw that too, so it was a known issue for a time.

## The second fix
The listener and the connections now belong to a thread that outlives the incarnations (`runtime/server_thread.py`, made for [225](225-a-slow-disk-stalls-a-node.md) too).
A request that the old incarnation has begun gets 503. One that it has not waits for the new one, or gets 503 a second after `answer_s`. Streams break off, as before.
If the plan moves the API, those who wait get 503 and the old address is then closed, since the plan says so.

Keeping only the listening socket was passed over. A client's pooled connection would still be closed just as a request is sent on it.

`test_so_does_a_request_that_is_still_on_its_way` was an expected failure. `test_no_request_is_reset_or_refused_while_a_station_restarts_for_plans` asks without pause through two changes of the frame size, and was refused a connection without the fix.
`tests/runtime/test_server_thread.py` has each case by itself. The audit's `settings-that-restart` kept B9 in one run.

The cost is under 225. The TLS certificate is no longer read again at such a restart.
