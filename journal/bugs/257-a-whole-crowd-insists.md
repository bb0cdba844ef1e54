# 257. A false older stamp made every hearer broadcast its plan

## How it showed
A stranger who kept sending an older stamp had each node in range send its whole plan every 15 s, all at about the same time. With 40 nodes and a plan of 51 kB that took 81% of the air in the worst second, and it grew with the crowd.

## Cause
Since [bug 37](37-false-pieces-block-a-plan.md) a node answers a peer that stays behind, whoever else seems to have done so. It did so with a chance for each stamp, and a stranger can send any number.

## Fix
It draws one wait, of up to the time in which all its neighbours could send the plan in a tenth of the air. Only nodes with the radio's key count as neighbours. Now 40 nodes take 17% of the air on average, and 150 take 20%.

## Test
`test_a_crowd_takes_turns_to_answer_a_false_older_stamp_that_goes_on`, seen to fail without the fix.

## Cost
While a stranger poses as an answering neighbour, a robot that hears only one node of a crowd waits longer: at Hallbrook up to 0.7 s for each of that node's neighbours.

## What was tried and failed
Nothing failed.
