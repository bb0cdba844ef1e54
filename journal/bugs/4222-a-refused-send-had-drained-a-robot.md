# 4222. A refused `send` had drained a robot

## How it showed
It was found by the tester of the clients and connectors. `hub.send(["robot-0", "robot-9"], "workshop")` raised `Refused`, which means that nothing has changed, and robot-0 was drained. So did `release`.

## Cause
Each robot has a request of its own, and the first refusal was passed on.

## Fix
A refusal that follows a change raises `Unknown`, and names the robots that were done.

## Test
`tests/client/test_unknown_writes.py`, under this number.

## Cost
A program that catches the 409 of a place that fills up part of the way now gets `Unknown`.
