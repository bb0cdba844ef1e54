# 1160. A plan too large to travel is applied

## How it showed

The tester of stress found it. A plan of 5,000 robots with `mtu = 256` reached the induct stations and no others, so deliveries stopped.

## Cause

A plan of over 4,096 pieces could be signed, and no node takes such pieces.

## Fix

It is refused after it is signed and before it is proposed, with the risk `too-large`, so that a site which has such a plan can still revoke a robot.

[Entry 91](../91-auditing-the-rewrite.md) names two more such plans, which no longer stop a site. The last token's removal is refused, and the radio uses a single port, so 65535 works. A channel that is no multicast group did stop every radio, and is now refused.

## Test

`test_a_plan_that_is_too_large_to_travel_is_refused` in `tests/admin/test_true_exit_status.py`.

## Cost

None. `plan diff` signs nothing, and so does not show this objection.

## What was tried and failed

Nothing.
