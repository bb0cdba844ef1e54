# 2471. A robot took its slow sync for a loading, and withdrew its claim

## How it showed
A robot whose disk stalled at a dock lost its claim 3 s later. This came with the rule that a loaded robot leaves its claim to its station, and was never released.

## Cause
The planner takes a robot for loaded when the time until it is free jumps by over `handling_s`. A robot also adds the length of a stalled sync to that time.

## Fix
The claim counts as spent only if the place at which the robot will be free has changed too.

## Test
`test_a_robot_renews_its_claim_while_its_sync_does_not_return` in `tests/runtime/test_slow_disks.py`.

## Cost
There is none.
