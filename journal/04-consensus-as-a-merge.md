# One 23-byte register for each place on a belt

## The problem
CBBA's table needs a timestamp for every other robot and comparable clocks. `02-*.md` has what that costs at 600
robots. We wanted a merge that can't pick the wrong winner, and a way to close a task that leaves nothing behind.

## Options
1. **A versioned list for each station, plus a claim for each task.** Two kinds of record, two repairs, and a claim
   can arrive before its task. The list is sent whole at each arrival and pickup, and outgrows a frame at 140 tasks.
2. **Bids on a station's line, the k-th best getting the k-th parcel.** No conflicts inside a station at all, but
   one better bid renames every later parcel, and all bids must then be agreed hall-wide. Rejected on paper.
3. **A register for each place on a belt**, holding parcel and claim together. Chosen. The station's `turn` sits
   above the claim in the byte order, so closing a task is one more write, and the table is bounded by the queues.
   A claim announces its own task, and an offer that is overtaken by its claim is never sent on.

A lapsed claim falls back to the bare parcel at round 0, on every node alike, so there are no tombstones of rounds.

## The cheapest flood is none
At peak about seven parcels in ten find a robot at a free dock. The station names it and hands over before its next
step, and lists nothing. That is why the median allocation time at peak is zero.

## Bids that stand still
We first meant to bid an arrival time, which doesn't go stale. But in a frozen fleet every arrival time slips for
ever, and a borderline outbid could come at any moment, which promise 3 forbids. So a bid is a cost as of its
renewal, with a `halted` bit. Between halted robots only costs are compared, and no timer has a say. A robot that can
drive beats any that can't, which also settles the robot that renews but doesn't come. (Since [05a](05a-the-roll.md), a robot that drives does bid its arrival, and an entry has 25 bytes.)

## Bugs, all found by the fuzzer or the checker
| seen as | cause | test |
| --- | --- | --- |
| fuzz seed 109, and peak.toml on virtual time: only the station named a robot, for up to 10 s | An award was named locally, on the guess that a handover takes milliseconds. At a dock blocked by a crashed robot it is retried for 10 s. | `test_an_award_that_drags_on_is_told_to_all` |
| fuzz seed 11, and burst.toml: two robots "named nobody" for good | A parcel offered again took another place. An island held both, and closing the old one wiped the new one from its recorded view. | `test_a_parcel_that_is_offered_again_is_never_in_a_view_twice` |
