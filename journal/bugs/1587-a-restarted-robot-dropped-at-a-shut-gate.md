# 1587. A restarted robot dropped at a shut gate

## How it showed
The tester of the transfer fixes repeated [1514](1514-a-restarted-robot-dropped-into-a-drained-chute.md) with a gate that was not clear.

## Cause
The chute refused a new drop only while it was full or drained.

## Fix
It also refuses while its gate is not clear.

## Test
`test_a_restarted_robot_begins_no_drop_anew_at_a_drained_chute`.

## Cost
Such a task ends `unconfirmed`.

## What was tried and failed
Nothing failed.
