# 4490. A protective stop passed for a stop on each node

## How it showed
It was found by the tester of turns. A vehicle that rotates on through nodes had its field violated halfway through its trial. It then got all parts of each turn at once, and neighbours overlapped by 14 mm, as in bug 4272.

## Cause
While it waited for its restart, it stood with a clear field. That counted as a stop on a node.

## Fix
No trial counts in an order during which the vehicle has been stopped.

## Test
`test_a_protective_stop_within_a_turn_shows_no_stop_on_each_node`.

## Cost
Such a vehicle is tried again at its next turn.
