# 1383. An orderly stop of a chute pinned its carrier

## How it showed
The tester of the carriers stopped a chute with SIGTERM under a waiting carrier, and left it off. The task ended `unconfirmed`, though its overflow was free.

## Cause
The fix of [bug 1149](1149-an-orderly-restart-kept-a-permit.md) recorded the permit as unused only on that station's disk.

## Fix
Before it ends, the station also sends `Released` to every replica.

## Test
`test_a_chute_that_is_stopped_in_order_and_left_off_is_passed_over` in `tests/induct/test_changing_chutes.py` fails without the fix.

## Cost
A few messages at a stop.

## What was tried and failed
Nothing failed.
