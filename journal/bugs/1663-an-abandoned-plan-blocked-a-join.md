# 1663. A plan that was abandoned on one rival blocked the join

## How it showed
The fixer of bug 1621 found it by reading. One station held a rival, and had accepted a plan that followed from it. Every join and revocation then failed with "too few stations answered in time".

## Cause
A command must propose the plan that a voter has accepted. The other rival's stations refuse that plan, so it could never be chosen.

## Fix
The plan is completed among the stations that can take it. The first fix passed over it instead, which caused [1669](1669-a-join-passed-over-a-chosen-plan.md).

## Test
`test_a_plan_that_was_abandoned_on_one_rival_does_not_block_their_join`.

## Cost
None.
