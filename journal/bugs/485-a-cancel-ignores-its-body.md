# 485. A cancel ignored its body, and an operator's request its unknown parameters

## How it showed
The tester of clients and connectors found it, on real processes. A cancel with the body `{"attempt": 1}` ended attempt 2, and `PUT .../drain?undo=true` drained.

## Cause
Only the routes of tasks checked their query, and no route checked a body that it had no use for.

## Fix
Every write answers 422 to a parameter or a body that it would ignore (`runtime/api/unused_input.py`). An empty object or `null` counts as no body.

## Test
`test_a_day_at_three_stations` in `tests/runtime/test_api.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
A client that sent such extras has to drop them.

## What was tried and failed
Nothing.
