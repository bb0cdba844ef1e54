# 156. Dead stations keep a retirement from the mirrors

## How it showed
Of 20 stations, two runs of five had died, and their mirrors' places had been taken. The retirement of another got 200, and its task was still waiting 200 s later. So it was with `accept_loss` when all died at once.

## Cause
The fix of bug 49 closed the ring over retired stations. Dead ones that nobody had retired still cut it.

## Fix
A neighbour that has not echoed after a second no longer counts among the five on its side, though it is still told.

## Test
`test_and_across_stations_that_are_dead`, seen to fail without the fix.

## Cost
A station that is cut off while it has such news ends up sending one datagram a second to every other induct station.

## What was tried and failed
Nothing.

## Attempt to break it
Run on a fake site of 20: the ten neighbours of a station died after they had echoed a retirement, and it then started on a new disk. Nobody told it of the retirement, since a station counts as silent only once it has been sent news. It answered rightly for the retired station's task. That is [bug 176](176-a-new-disk-with-no-living-neighbour.md), which is fixed.
