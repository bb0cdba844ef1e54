# 38. A revoked token worked at a station with an old plan

## How it showed
A station got an empty disk, and kept the plan file that it was installed with. It served a revoked token until it had fetched the plan, and saved a task for it.

## Cause
A token was checked once, on arrival, against a plan that nobody had confirmed.

## Fix
After a start, a request with a token gets 503 until enough stations have been heard on the same plan ([plan.md](../../docs/plan.md#a-plan-is-confirmed-at-each-start)).
The token is checked again after the body has come, and before the answer leaves. That last check gives 503 and not 401, since the request may have acted.
A plan that revokes a token ends the requests that are waiting.

A station that waited for dead ones could never be told to retire them. So an operator can confirm the plan, but only from the station's own machine, or a revoked token could do it.

## Test
`tests/runtime/test_revoked_tokens.py`: without the fix, a station with one equally old peer answers 200, and a token that is revoked in mid-request gets 201.
`tests/induct/test_plan_confirmation.py` has the number of witnesses.

## Cost
Only a station that starts pays, and only in its API. One dead induct station holds up no other from three stations on, if most eject stations run, and from six on in any case.
A site of one or two needs every induct station and most eject stations. Of 40, a starting station needs 32 others, or 31 and the eject stations, where its ledger needs four.
Stations that the plan has added count before they have ever run. Until then the station answers no read, not even as a mirror, and `skerry status` has only its phase.

## What was tried and failed
A bare 503 made `skerry status` call such a station down, and `skerry retire` no longer saw that it was alive. The 503 now has its name and phase.
One peer that is itself confirmed is no proof either: it may have been cut off during the revocation.

## Attempt to break it
On real sites of five and six, one dead station stopped no other after a restart of all. With all but two gone, the runbook brought both sites back.
A station that was paused during a revocation answered 401 as it woke. A station with an empty disk did take a revoked token, when its witness had missed the revocation: bug 127. So did the console: bug 128.
As documented, a site of five waits after a restart if one of its two eject stations is dead as well.
