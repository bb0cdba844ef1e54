# 1309. A chute that heard nothing swallowed the fleet

## How it showed
The tester of the core cut only the wire into a chute, while a carrier was on its way there. Parcels that had another chute were still sent to it, each robot stayed there, and their tasks ended `unconfirmed`.

## Cause
Any message ended a chute's silence, and this one repeated its request each second. Each request also listed a permit, and no recall of that could get through.

## Fix
Only an answer ends a silence. A chute already records a request as unused once it has gone unanswered. Each repeat now carries that record, and so releases the permit.

## Test
`test_a_chute_that_can_send_but_hears_nothing_is_passed_over` in `tests/induct/test_changing_chutes.py` fails without the fix.

## Cost
One byte in a usual request.

## What was tried and failed
Nothing failed.
