# 365. Replacing disks one at a time lost acknowledged drains

## How it showed
The tester of the operator's tools found it, on real processes. 600 robots were drained, and each station got a new disk as soon as all were serving and in step, as the runbook says.
On two stations 64 drains were left, and on five 448.

## Cause
A new disk was sent 64 service states a second, and was in step once it had the retirements ([73](73-a-new-disk-lacks-the-retirements.md)). So the next disk went before the rest had been sent.

## Fix
A mirror is in step only once it has echoed every service state. An echo that leaves some owed brings the next batch at once.

## Test
`tests/induct/test_replaced_disks.py`, all of which was seen to fail without the fix. The tester's script keeps all 600, on two stations and on five.

## Cost
After a drain, `protection` is `degraded` until the mirrors have echoed it: a round trip, and a second more for each datagram that is lost.

## What was tried and failed
Nothing. `serving` does not wait for the service states, so for some round trips, or a second after a loss, `/v1/robots` of a new disk may list too few as drained.
That list is what one station has heard, and lags at any station that was not in a drain's quorum. A drain or an undoing asks a quorum that bears two lost disks.
Since [575](575-a-new-disk-loads-a-drained-robot.md), `serving` does wait for them.

## Attempt to break it
A second tester read the fix, and ran the first tester's script again. Nothing was found.
