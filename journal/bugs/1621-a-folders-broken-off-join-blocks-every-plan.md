# 1621. A join from a folder's higher rival, if broken off, blocked every plan

## How it showed
The tester of the plan's fixes broke such a join off, and then ran `plan pull`. Every revocation failed from then on, even after restarts.

## Cause
A vote must choose what follows the plan that the stations run. But a ballot had the version of the proposed plan, which a join sets above the rival's. A station votes only on the highest version, so it refused the ballots of every command that did not see the rival.

## Fix
A ballot has the version after the stations' plan, whatever version the proposed plan has. So all commands meet in one vote, and the next completes a broken-off join as it does any abandoned plan. The empty plans of [1591](1591-a-broken-off-join-blocked-every-plan.md) are gone.
A station that is known to be behind is asked for its vote only once it has caught up. Otherwise a folder that was merely ahead could block the site in the same way.

Stations that hold rivals of different versions still vote on the higher. If that rival's stations are then gone, the others' promises remain, and version 0.3.0 may have left such promises too. So each station tells the survey the version that it has promised.
If too few can vote on less, the command says so, and goes on at that version with `--accept lost-plan`. It can't do that unasked, since a silent station may hold a plan that really was chosen.

## Test
`tests/admin/test_broken_off_commands.py` kills a command after each change that it makes, in four settings, and then revokes a robot from either folder. `test_a_join_that_is_broken_off_blocks_no_revocation` has the first case.

## Cost
A station's answer to a survey has one more number. The join of a robot's rival takes one vote, instead of one for each version by which it is ahead.

## What was tried and failed
A ballot for each station's own version was passed over. A station that restarts takes over the others' ballots, and so would get the higher one after all.
