# 45. A typo blocked a revocation, and a stranger could fake one

## How it showed
One misspelt key in `site.toml` stopped `skerry keys revoke`. And a host that answered in the stations' names had the command report a revocation
that no station had heard of.

## Cause
The command parsed the whole draft to read one line of it, and again to delete the robot's table. The stations' stamps and votes carried no proof.

## Fix
The line `edited_from` is found without parsing. If the robot's table can't be deleted, the command says so and goes on.

Each datagram of a command goes inside a challenge with a new X25519 key. The station tags its answer, together with the request, under a key that follows
from that one and its own (`site_plan/challenge.py`). A stamp or vote without the right tag counts as silence. The command needs no secret for this,
so `plan status` and `plan pull` still work without `plan.key`, and from an old copy of the folder.

## Test
`tests/admin/test_commands.py`: a stranger who runs the stations' own code without their keys, from the start, from the vote on and after it; recorded and
misdirected answers; and three kinds of typo.

## Cost
Two new messages. A station of an older release can't answer a challenge, so it counts as silent for a change of plan, and `plan status` shows it as unproven.
Each answer costs the station one key agreement. From an old folder, or with another site's station at an address, the survey takes longer, up to its 2 s.

## What was tried and failed
Nothing.

## Attempt to break it
Replayed, reflected and wrapped answers were thought through, and no way was found. A missing `site.toml` blocked a revocation, with exit status 2. It no longer does (`test_nor_does_a_draft_that_is_gone`).

Replayed and altered answers were then sent to the real command, and misled it in nothing. But the key of the robot that was to be revoked could block it: bug 126.
