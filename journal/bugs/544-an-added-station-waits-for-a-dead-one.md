# 544. A station that was added a plan ago waits for one dead station (open)

## How it showed
A tester who attacked the fixes of bugs 524 to 533 found it, on real processes. Six stations on five computers got two more, in two plans, and one of the six died. The first added station answered 503, and a plain retirement of the dead one was refused.

## Cause
It came with the fix of 524, which stays, since that bug lost tasks. Every station of an earlier plan with shared hosts needs the word of all the others to found its ledger, though here no ledger ever had under five replicas. The checker excuses that wait too.

## Fix
None yet. **A fix is left to try:** record only plans with three or four hosts, and narrow the checker with it. That must first be shown safe where retirements have made the ledgers of five hosts smaller.

## Test
`test_a_station_that_was_added_a_plan_ago_does_not_wait_for_one_dead_station_of_six`, beside the tests of 524, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was tried.
