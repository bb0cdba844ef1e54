# 34. Does the best claim win a merge?

The requirement: after merge.toml's first merge each task goes to the best of the claims that met, or a better one, within the margin.
Nobody had measured it, and nobody could: a history held who was named, but no bids.

## Getting the bids
1. **Work them out from positions.** Not built. A second lot's bid depends on the first, and a robot's speed is not on record.
2. **Put the bid in every view.** Not built. Every node would record what only one has to.
3. **The bidder records it** when it makes, changes or takes back a bid (`auction/diary.py`). Chosen. That is a node's word, so it is held against
   the world's positions. This catches only a bid that is too low for the fastest robot, which is what a wall clock in the bid produces.

The rule is in [checker.md](../docs/checker.md). "The best claimant has other work by now" is no excuse, because that is just how the bug below looks.

## What it found
`skerry sim` on merge.toml cut to 132 s, seeds 201 to 203, at 2a4480b: no miss among the 71 contested tasks that were still on a belt, and 4.5 s of excess at worst.
But only just. In about one contest in five the best claim first *lost*, to a far worse one in a later round (once, a bid of 11 s to one of 244 s),
and a good bid came back 1.1 s later by trading, which a halt allows for 3.5 s and a storm not at all.

That works while robots are idle. With 30 robots, 24 tasks and a 40 m radio (`real_merge` in `tests/judge/test_contests.py`), 10 of 1,194
contests in 50 seeds were missed, by up to 36 s. The robot that was pushed out bids for another parcel instead, mostly as near, and never comes back.

- *Rounds that bind only the robot that raised them.* Not built: entries would no longer be totally ordered, which is all of the consensus.
- *Say the bid again in the winner's round,* at once, if the winner is worse by more than the margin (`auction/defence.py`). Chosen. It needs no new rule to
  settle, and can't go back and forth, since within a round the better bid stays. The same 50 seeds: no miss, 5.25 s at worst.

`skerry sim scenarios/merge.toml --drain 0`, first merge, with that (f22920f):

| seed | contested | to the best | parcel had left its belt | missed | worst excess | bids said again in the run | merge time, before and after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 201 | 41 | 19 | 22 | 0 | 0 s | 10 | 0.16, 0.20 s |
| 202 | 27 | 26 | 1 | 0 | 0 s | 8 | 0.18, 0.17 s |
| 203 | 33 | 26 | 7 | 0 | 0 s | 5 | 0.20, 0.24 s |

A frozen robot that stands at a dock is still loaded (238 of the 300 parcels on seed 201), and the far island may not hear of it: hence the fourth column.
storm.toml has no contest at all with bundles of two, so what saying a bid again costs when thousands of claims conflict is not measured.

A wrong guess: that a wall clock planted in the round of each *new* claim would be caught. Saying the bid again healed it, so the planted bug stamps every claim that a robot sends.
