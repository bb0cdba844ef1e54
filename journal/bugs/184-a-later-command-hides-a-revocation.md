# 184. Some commands exited with 0 while a station could still allow what was revoked

## How it showed
With one of three induct stations silent, `plan apply` exited with 0 when it removed a robot or changed a node's key. So did the repeat of a lowered role, and any later change after a revocation that had exited with 3.

## Cause
The rule of bugs 127 and 163 looked at what the command itself changed, and knew only some kinds of change.

## Fix
One rule, which looks at the plan. A plan lists the stations that the site had when it last took away a key, a token or a role. Any command that publishes a plan exits with 3 while an induct station among those, or a majority of the eject stations, lacks it.

## Test
`test_no_command_is_done_while_an_induct_station_could_grant_what_a_plan_has_taken`, whose three cases were seen to fail without the fix, and the test after it.

## Cost
Once a site has revoked anything or removed a node, a change exits with 3 while such a station is silent, also on a stopped site, and even if that station heard of the revocation long ago. The plan is made all the same.

## What was tried and failed
Nothing failed. Exit status 3 whenever any station lacks the plan was passed over, since a station that is being added always does. So on a site that has never taken a right away, a change names the stations that lack it and exits with 0.

## Attempt to break it
After a completed revocation, `plan apply --accept site-stopped` exits with 3, as plan.md says. The runbook's recipe didn't say so, and now does.
