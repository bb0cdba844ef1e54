# 367. A station that restarted for a plan closed waiting requests with no answer (partly fixed)

## How it showed
The tester who checked every promise found it, on real processes: a new `radio.mtu` under load left 26 requests unanswered, against B9.

## Cause
The restart within the process dropped every connection at once.

## Fix
Waiting requests are given up first, and their 503s get 50 ms to leave. A request that comes during the restart itself still finds no station, as in any restart.

## Test
`test_a_request_that_waits_gets_its_503_before_the_station_restarts_for_a_plan` in `tests/runtime/test_changes.py`, which was seen to fail without the fix.

## Cost
Such a restart takes 50 ms longer.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester sent about 8,000 requests across six such changes. Four were dropped and four were refused a connection, in the restart itself.
The audit saw that too, so it is a known issue. `test_so_does_a_request_that_is_still_on_its_way` is expected to fail. Keeping the server across the restart was not tried.
