# 91. A restarted station caught up on a stranger's votes

## How it showed
Found by reading, while mending bug 45, and then shown by the test below. A restarted station counted itself as caught up on votes that a stranger had
sent in its peers' names. After the loss of a disk it could so forget a plan that it had accepted, and still count towards a majority.

## Cause
The answer to `RequestBallots` only had to repeat a number that anybody on the wire could overhear.

## Fix
The request names its station, and the vote has a tag under the two stations' key for the wire (`site_plan/challenge.py`).

## Test
`test_a_restarted_station_does_not_catch_up_on_a_stranger_s_votes` in `tests/admin/test_commands.py`.

## Cost
A field more in each of the two messages. A station can't catch up from stations of an older release. That delays only changes of plan, until those are upgraded.

## What was tried and failed
Nothing.

## Attempt to break it
Reflected votes, votes inside a challenge and votes under an eject station's key were thought through. No finding.

Replayed and altered votes were then sent to real stations as they restarted, and the next revocation was made each time.
