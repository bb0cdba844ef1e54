# 163. A robot's revocation, or a token's lower role, was reported as done too early

## How it showed
On a real site with one of three induct stations paused, `skerry keys revoke` exited with 0. So did a plan that lowered a token's role. Both said that the station went by an older plan.

## Cause
The rule of [bug 127](127-a-revocation-is-reported-too-early.md) covered only tokens that were taken away.

## Fix
It covers these two as well.

## Test
Two in `tests/admin/test_commands.py`, `test_a_robot_s_revocation_is_not_done_while_an_induct_station_could_load_it` and the one after it. Both were seen to fail without the fix.

## Cost
While an induct station is dead and not removed, these commands never exit with 0, though the plan is made.

## What was tried and failed
Nothing failed. The rule didn't cover a later command that makes another change, a robot that `plan apply` removes, a node's new key, or the repeat of a lowered role on a site that has never revoked anything. Those named the stations that lack the plan, and exited with 0 until [bug 184](184-a-later-command-hides-a-revocation.md) was fixed.

## Attempt to break it
The change was only read, and nothing was run against it. The reading found nothing.

## On real processes
With one of three induct stations paused, `keys revoke` and the next `plan apply` exited with 3. Once it ran again, `plan apply` exited with 0.
