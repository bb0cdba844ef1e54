# 1550. `plan apply` exited with 0 beside an abandoned change

The tester of the operator's tools saw the first case on real processes, and suspected the second from reading.

## How it showed
1. Version 0.3.0 left a change unfinished. After the upgrade, `plan apply` completed that one in format 3, and exited with 0 as if it had signed the plan in format 4.
2. An operator took the edit of an abandoned change back. `plan apply` said "No change", and the change then acted with the next one, however much later.

## Cause
Status 0 must mean that the site runs what the command showed, and that nothing else is pending. A plan's identity leaves its format out, and only a vote asked the stations what they had accepted.

## Fix
The command compares the formats too. The identity stays as it is, since stored plans name each other by it.
An induct station's reply to the survey says whether it has accepted a later plan. A draft with no change then goes to the vote, which either completes the abandoned plan and exits with 1, or ends it for good.

## Test
`test_an_upgrade_is_not_done_by_completing_the_last_release_s_change` and `test_no_change_is_not_said_while_an_abandoned_one_could_still_act`.

## Cost
Three bytes in each reply to a command.
