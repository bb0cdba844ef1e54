# The roll: one bit renews all of a robot's claims

## The problem
The forced merge storm took 5.57 s against a target of 5, on 64 cores ([05](05-gossip.md)). On one machine of 32 cores it was far worse: promise 4 broke *before* the
merge, and the merge never settled. A sampling profiler in 200 robots showed why. 2,400 claims, each renewed every 3 s, are 800 merges a second at each of 640 nodes. Once frames
came over 1 s late they were dropped as stale, claims lapsed, and `Book.lapse` scanned the whole book ten times a second (19% of the time).

## Options
| option | |
| --- | --- |
| Renew less often | A halted lease is 6.5 s, so that a still fleet is at rest 12 s after a split. There is no room. |
| The book in C | Merging was 15% of the time at first and 20% later, and the rest is spread over frames and wake-ups. We put the gain at 1.5 x, for a compiler in `make demo`. Not built. |
| One renewal record for each robot | 200 merges a second instead of 800. Not built. |
| **One bit for each robot** (6056a42) | Renewals were already on a common beat. So call the roll: a bitmap for each call, merged by OR. Three pages of 37 bytes keep any number of claims alive. |

Two things had to change with it.
- **A bid must stay true.** Renewals used to restate the cost. Now a robot that drives bids its *arrival*, in beats, and a halted one its cost. [04](04-consensus-as-a-merge.md) had rejected arrival
  times because they slip in a frozen fleet; with the `halted` bit they are never used there.
- **A bit says nothing of which claims.** A deaf robot whose withdrawal was lost would keep that claim by answering for another. So the roll doesn't vouch for a robot that is 8 s overdue.

## What it took
`python benchmarks/tuned.py bundle=4 run scenarios/other/storm.toml --seed N --drain 0`: about 2,300 tasks in dispute, real processes on a quiet machine of 32 cores. Merge time:

| | seeds | merge time | promise 4 |
| --- | --- | --- | --- |
| before (3dd4bc8), alternately with the next | 1-3 | not settled within the 10 s that the run has left | broken 1,164 to 2,242 times |
| the roll | 1-3 | 4.59, 5.33, 3.93 s | broken once |
| and frames filled by their squeezed size; news before repeats; no quiet beside a lonely node (b825694) | 11-13 | **3.71, 1.82, 2.67 s** | kept |
| and frames at least 25 ms apart (`gap_s` at f5a0e63), alternately with that | 11-13 | 3.62, 4.30, 3.40 s: **lost** | kept |

On virtual time, where thinking is free, the roll alone gave 1.8 and 2.75 s, and its last second was all nodes whose only neighbour kept quiet.

## Wrong guesses
- **"Renewals are the cost."** They were what made it collapse, but the roll took a storm's cores only from 26 to 21. While any news flows, a node sends some 75 frames a second and wakes 100 times,
  each time with cold caches. That is over half of its time.
- **"So send fewer frames."** A least gap lost, fixed or growing with the delay (528809c). So did a proper connected cover, in which a node keeps quiet if two others reach all its neighbours, with 40 ms naps
  for quiet nodes (572f5e8). It saves a quarter of the bytes and 15% of the cores, but paths get longer:

  | a burst of 300: allocation p99 | virtual time, seeds 1-4 | real processes on 4 x 8 cores, seeds 11-16 | cores |
  | --- | --- | --- | --- |
  | as shipped | **0.52 s** | 1.65, 1.04, 0.91, 0.69, 0.83, 0.88 | 10.7 |
  | naps alone | | 0.86, 1.03, 1.30, 0.96, 0.91, 0.87 | 10.2 |
  | cover by id, and naps | 0.92 | 1.82, 1.29, 0.85, 1.69, 0.82, 1.25 | 9.2 |
  | cover by degree, and naps | 0.75 | 0.87, 1.03, 1.01, 1.09, 0.93, 1.27 | 9.0 |

  In a storm it could not help: a fleet that stands where it started has 7 neighbours a node, against 16 at work.
- A burst's time is hops. News needs about 0.6 s for the hall's 40 hops in real processes and half of that on virtual time: a hop waits for the hearer's 10 ms rest, and then for a processor.

## Do the gossip's parts earn their place?
[07](07-what-each-is-worth.md) could not show that on virtual time. Real processes on 4 x 8 cores, seeds 11 to 16; the mean, and the range. The burst is burst.toml brought forward by 20 s.
The storm is harsher than storm.toml: its tasks come within 4 s, and the merge 9 s later.

| without | burst: allocation p99 | harsher storm: merge time |
| --- | --- | --- |
| nothing | 1.04 s (0.85 to 1.15) | 4.5 s (2.3 to 6.9) |
| quiet robots | 1.27 (0.83 to 1.70) | |
| hasty beacons | 0.94 (0.78 to 1.08) | 5.4 (4.1 to 6.6) |
| repeats | 0.94 (0.68 to 1.29) | 5.0 (4.2 to 6.1) |
| pacing | 0.87 (0.45 to 1.16) | 5.1 (3.9 to 7.0) |

These machines' speeds wander by a factor of two, so only quiet robots show clearly. The other three may cost a burst 0.1 s and save a storm 0.5 s; they stay. **Note the first row:** on these slower,
networked machines the burst has no slack, and the harsher storm missed 5 s in two runs of six and broke promise 4 in five.

## Bugs
| seen as | cause | test |
| --- | --- | --- |
| a review: with an MTU of 128, living robots' claims lapsed | Each differing beacon began the pages anew with the oldest, and a frame held only two. | `test_claims_last_where_a_frame_holds_one_page` |
| the audit: a crashed robot's claim stood for 99 s (promise 5) | A bit names a robot, not a life. Back at once, unable to hear its old claim, it made a new one and so renewed both. The checker excuses a robot that has returned, so no fuzz seed could show it. For 12 s after a start, claims are now renewed one by one. | `test_a_new_life_renews_no_claim_that_it_has_not_heard_of` |
