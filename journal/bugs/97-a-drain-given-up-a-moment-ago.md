# 97. A drain that was given up a moment ago undid a later answer

## How it showed
In the audit's story `late-drain-at-heal`, a stamped drain reached a station behind a cut, just after another station had acknowledged its undoing. The cut healed, and the robot was drained. The client had not let [5 s pass](26-a-stamp-expires.md).

## Cause
The stamp was checked only as the request arrived. The request then learned of the later write from the quorum, and wrote over it.

## Fix
- A request that learns of another write while it reads the quorum gets 412.
- One that learns of it between its two posts goes no further, and gets 503.
- A station that is asked to save another's write makes its own stamps for that robot stale.

## Test
Two in `tests/induct/test_late_copies_across_stations.py`: `test_a_drain_that_was_given_up_early_leaves_a_later_undoing_in_force`, and one that cuts a drain off at each of 64 pairs of moments. Both fail without the fix.

## Cost
The first drain at a station that has missed the last one takes another round trip. Of two at the same moment, one may get 503.

## What was tried and failed
Nothing failed. Two writes whose posts overlapped exactly could still tie. That is [bug 161](161-two-drains-tie.md), which is fixed. With that fix, 1,049 random races of one or two late copies with an undoing, on 3 to 6 stations with slow and dead links, undid no answer.

## Attempt to break it
419 random runs with cuts and delays found nothing. Stories that were aimed at it found the tie ([bug 161](161-two-drains-tie.md)), and a stamp that stayed good ([bug 162](162-a-reply-leaves-a-stamp-good.md)). After each random run an honest drain got 200 at once.
