# Gossip: getting 300 claims to 640 nodes within a second

Unless it says otherwise, a figure is allocation time p99 on burst.toml in `skerry sim`, from
`python benchmarks/trials.py scenarios/burst.toml --seeds 1-16 --drain 0 -- SETTING` (8 seeds before c788824).
One burst has one topology, so figures within about 0.2 s of each other are noise.

## 1. Repair was louder than the news (85e85b8)
The first design passed a change on with a chance that fell with the crowd, and repaired by whole buckets:
1.44, 1.12 and 0.71 s on seeds 1 to 3. A timeline of the slowest tasks showed no herd at all, but one name that stood
for a second at the edge of a cluster. Two wrong guesses:
- **We thought of the hall as a mesh.** It is about 20 groups, and the big one hangs together by single lossy links,
  because idle robots stand at the stations. A node with many neighbours may be the only bridge, so none may keep quiet by chance.
- **Every neighbour answered a probe with whole buckets**: about 18 kB a node, more than the burst itself.

Now only robots that share a spot with three others keep quiet, one neighbour is shown an inventory and sends just what is
missing, and beacons come up to five times as often while claims change hands. Pooled: 0.82 s.

## 2. A jammed radio thinks that it is lonely (c788824)
Some seeds still took 2 s. Logging the cut between informed and uninformed nodes showed 300 live links with nothing crossing:
the airtime cap. Nodes that heard nothing counted no neighbours, so they sent three times and faster, and their neighbours repeated
for them. The count of neighbours now falls slowly, and quiet nodes get a sixth of a share.

## 3. Airtime: what lost, and what won
Better staging (`06`) spread the fleet out, joined the groups, and took the burst to 1.20 s.

| option | p99 | |
| --- | --- | --- |
| as it was | 1.20 s | |
| idle robots wait short of the dock, as relays (c788824) | 1.77 s against 0.94 | **lost**: more voices, no fewer hops; no gain in belt wait either (14.3 against 14.4 s) |
| shorter back-off | 1.16 s | |
| don't pass on what was heard 4 times, or twice (865f1bf) | 1.26, 1.51 s | **lost**: it silences bridges; with squeezing 0.83 against 0.75 s |
| 1.2 of the airtime share instead of 0.75 (with that) | 1.23 s | |
| **entries written by column and deflated** (50a08b2) | **0.75 s** | 8 to 13 bytes an entry instead of 23 |

## 4. In real processes the wall is the processor
The simulator's nodes think for free. As processes on 4 x 8 cores the same code took **1.72 s**, and on a machine shared with
other work 3.75 s. An earlier commit (a2f7fdb) broke promise 4 there 43 times at a load average of 106. Every node merges every entry:
20 ms of Python each with warm caches, 640 times over. Tuning the code gave only 15 ms (d175148), so we cut the number of entries.

| step | real processes, seed 1 |
| --- | --- |
| a parcel is listed with the bid of the robot that answered its call; repair waits longer when frames come late (78d0c30) | 1.13 s |
| no outbid that would come before the parcel's turn (47d17c4) | 1.03 s |
| a new claim is kept for a second; margin 12 s; no trading while over 50 claims have just changed hands (3dd2a1f) | 0.61 s, on one machine of 32 cores |

Listing with the bid is worth nothing in `sim` (0.80 against 0.74 s), which is why we didn't try it sooner.

Renewals were the other cost: spread evenly, they kept every node stepping 100 times a second. On a common beat they share
frames. With the above, robots' cores under overload.toml fell from 20.2 to 13.9.

We did not compile anything: `make demo` has to work with no compiler, and the cost is spread over twenty functions.

## 5. Merge storms
merge.toml brings 60 to 300 conflicting claims together, and they settle in 0.2 to 0.7 s. To force more,
scenarios/other/storm.toml has about 2,400 tasks arrive during a split of a still fleet. (Its first form, kept as flood.toml, submitted 2,200 at one instant
*before* the split. That left few claims to meet, so it was no merge storm. It also broke promise 3 for several seconds, on the code of
85e85b8, and has not been run since: expect a burst of that size to do so still.)
- Robots switched to the parcels that they newly saw *while* the flood was still running, which added half as many entries again:
  5.8 s, with promises 3 and 4 broken. Hence "no trading in a storm": 1.73 s for 1,176 disputed tasks on seed 1, no promise broken.
- **That was a lucky run.** A fresh seed, 101, took 4.64 s for 1,166 tasks: inside promise 4's 5 s, but promise 3's 2 s were broken 495 times.
- 600 bundles of two can't dispute 2,000 tasks, so we also ran bundles of four (`benchmarks/tuned.py bundle=4`, 8 x 8 cores, seed 1):
  **5.57 s for 2,270 tasks, against a target of 5**, with promise 4 broken 7 times and promise 3 601 times.
- We guessed that lonely nodes were slow because a large inventory takes five frames, asked for one at a time. Sending them all at once
  (b32ce36) was worse: 2.98 s on seed 1, 7.81 s on seed 101. Taken out.
- Where the time goes: most of the news is everywhere after 1.5 s. Then come a wave of trades and a wave of 1,200 renewals, the processors are
  saturated (422 frames were over 1 s old when read), and the last nodes, which have one or two links, are still catching up. Nothing is lost to airtime.
  [05a](05a-the-roll.md) goes on from here.

## Bugs
| seen as | cause | test |
| --- | --- | --- |
| merge.toml, real processes on 24 cores: promise 3 broken 6 times, 10 s after the split | The other side's claims lapsed together. Robots bid, withdrew for something better and bid again, so a task never had one name everywhere. | `test_a_still_fleet_is_at_rest_a_lease_and_two_seconds_after_a_split` |
| merge.toml, seed 104, real processes: 15 nodes lacked 4 claims for 2.5 s | Repair needs a beacon, a question and an answer to cross, and each try waited for the next beacon. Over one link that loses 30%, p99 of 300 trials was 2.25 s. A question is now repeated up to five times: 1.0 s. | `test_a_question_that_is_lost_on_the_one_link_is_soon_asked_again` |
| fuzz seed 1066: a deaf station's parcels were never fetched | It was heard, so nobody came to look, but it could not hear requests for repair. | `test_a_deaf_stations_parcels_reach_a_robot_that_missed_their_listing` |
| fuzz seed 1430: promise 5 | A dock message that was 11 s on its way made the station name a robot that had crashed. | `test_a_robot_whose_word_was_long_on_its_way_is_not_named` |

One limit was raised: the byte budget in `test_a_quiet_fleet_says_little` went from 200 to 250 a second when every frame got
its 16 bucket digests.
