# 1112. A required action was left out of the next order

## How it showed
The tester of the connectors killed a robot while its vehicle ran a node's required `openDoor`. The next order sent the vehicle through the door without it. So did one after the action had failed.

## Cause
An order must take effect though it meets a restart. An order's first node lost its actions, as if standing there proved that they had finished.

## Fix
The first node keeps its required actions, also if the vehicle stands a little past it. Only an order that stays on the node, such as a lift, does without them, and only if the order before it was seen to finish them.

## Test
`test_a_required_action_that_did_not_finish_is_ordered_again` in `tests/vehicles/test_where_parcels_go.py`, which was seen to fail without the fix. The test after it holds the exception.

## Cost
A vehicle that has stopped on such a node does the action again as it leaves. That is meant: a door may have closed meanwhile.

## What was tried and failed
Nothing failed.
