# 162. A station that learned of an undoing from a reply still took a late drain

## How it showed
On the fake site, a station behind a cut held one drain that was waiting. It learned from the replies to that one that another station had acknowledged an undoing. A second late drain came just then, with a stamp from before the undoing, and drained the robot.

## Cause
Replies made no stamp stale.

## Fix
A reply that changes what the station knows of a robot does.

## Test
`test_an_undoing_that_a_station_learns_from_a_reply_stops_a_late_drain_too`, seen to fail without the fix.

## Cost
Now and then one more 412.

## What was tried and failed
Nothing.

## Attempt to break it
The change was only read, and nothing was run against it. The reading found nothing.
