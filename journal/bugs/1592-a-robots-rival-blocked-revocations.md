# 1592. One robot's rival plan blocked revocations

The tester of the plan's checks found it, on real processes. A robot held a rival in which another robot was revoked. `keys revoke` and `keys rotate --now` then exited with 2, whatever was accepted.

## Cause
Nothing that is merely heard by radio may hold up a revocation. Since the fix of bug 1522, every new plan had to follow from a robot's rival too.

## Fix
The survey keeps such plans apart, in `Rollout.heard`. Only a `plan apply` that has nothing to change or to spread joins them. Every other command goes ahead, and says that the rival stays. If the join is impossible, the message says that a rival is the reason.

## Test
`test_a_robot_s_rival_holds_up_no_revocation`.

## Cost
An edit and a join take two commands, and a station must hear the robot again between them.
