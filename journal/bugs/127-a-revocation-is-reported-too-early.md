# 127. A token's revocation is reported as done too early

## How it showed
On a real site with one induct station, a token was revoked while the eject station was off, with exit status 0. The induct station then got an empty disk, and saved a task for that token.

## Cause
The command counted only the stations that had answered it. One that had not could confirm the old plan. An induct station behind a cut was passed over likewise.

## Fix
The command exits with 3 while an induct station, or a majority of the eject stations, lacks a plan that revokes a token. The plan is made all the same. It is the report that was false: such stations still believe the token until they hear of it.

## Test
`test_a_token_s_revocation_is_not_done_while_a_station_could_believe_the_old_plan`, seen to fail without the fix.

## Cost
While an induct station is dead and not removed, a token's revocation never exits with 0. Nor does an `apply` that changes nothing, on a site that has ever revoked a token or a key: the plan doesn't say which kind a hash is of.

## What was tried and failed
Nothing. Letting a station's confirmation lapse was passed over, since a station that is cut off could then tell nobody what is wrong.

## Attempt to break it
On a real site of three induct stations, a revoked token got 401 everywhere after exit status 0. With one station paused, the command and its repeat exited with 3. But `keys revoke`, and a plan that lowered a token's role, exited with 0: [bug 163](163-a-robots-revocation-is-reported-too-early.md).
