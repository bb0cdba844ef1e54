# 1591. A join that was broken off blocked every later plan

The tester of the plan's checks found it, on real processes. The stations ran version 3, and a robot held a rival version 4. `apply --accept rival-plans` was stopped during its vote on version 5. Once the rival was forgotten, every change failed with "too few stations answered in time".

## Cause
A station keeps only the ballots of the highest version, since a vote on it shows that the earlier ones have been chosen. The join skipped version 4, so that was untrue. Two commands, of which one saw the rival, could also vote on different versions.

## Fix
The join of a robot's rival skips no version. It first takes the stations to the rival's version, by plans that change nothing, each with its own vote.

Aiming a command at the highest version promised was passed over: it could then skip a plan that really was chosen.
That left out rivals that a station or the folder holds. The fix of [1621](1621-a-folders-broken-off-join-blocks-every-plan.md) has replaced this one.

## Test
`test_a_join_that_is_broken_off_blocks_no_later_change`.

## Cost
There is one more vote for each version by which the rival is ahead.
