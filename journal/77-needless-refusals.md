# 77. The needless 503s

## The problem
The checker calls a 503 *needless* if the station had ten seconds in which it could have saved the task. At 13cb8e3 about one fuzz seed in a thousand had one.

## Three causes in the system, and one in the checker
**The checker did not know when a new ledger has to wait.** A station with a new disk may do without a silent station only if any earlier ledger of its own would have had five
replicas ([74](74-twenty-thousand-seeds.md)). The checker expected that of every site with five stations. The fuzzer's operators now record each plan's hosts and each granted
retirement, and the checker works the rule out from those.

**A ledger was founded on the four stations that answered, where five were planned.** A restart then needed all four. The silent station is now the fifth replica from the start.

**On a lossy wire, one recovery caused the next** (seeds 20200300 and 20213938). Each of a recovery's three rounds waits 0.25 s for stragglers. Its repeats had backed off by then, so at 20% loss
it often left out a live replica. That replica then proposed a recovery of its own, which stopped the ledger again. The table is for 140 power cuts of six stations, with 20% loss and delays of up to 0.1 s.

| option | generations formed, median and most (6 would do) | time until the last one: median, p90, most |
| --- | --- | --- |
| As it was | 10, 30 | 6.8 s, 13.8 s, 24.8 s |
| Wait 0.5 s | 7, 13 | 3.8 s, 7.0 s, 13.2 s |
| **Ask every 50 ms during the wait** | 6, 9 | 2.0 s, 4.5 s, 6.5 s |
| Both | 6, 7 | 1.8 s, 2.2 s, 4.2 s |

The longer wait was left out, since a recovery would pay for it whenever a replica has just died.

**A new station's greetings backed off to one in 2 s** (11000769), so a few lost ones kept it from founding its ledger for ten seconds. The limit is now 0.5 s, like the failure detector's.
In 140 starts of a fourth station at 20% loss, the last ledger was founded after 1.0 s in the median and 4.2 s at most. It had been 1.9 s and 7.6 s. All rows of the table but the first have this change too.

## Three older seeds, traced at 13cb8e3
| seed | cause | mend |
| --- | --- | --- |
| 7151762, `unconfirmed` | A carrier was removed from the plan while it waited for its clearance. The eject station restarted for that plan, and so never noted the visit as unused. | A plan is adopted in place. |
| 7200987, 429 | A station was retired while it was cut off, and still counted tasks that had ended. | A 429 waits for a quorum. |
| 845073, `eject_down` | Two silences were added across a cut, during which the eject station was back. | Patience starts again after a stall ([76](76-a-split-costs-time.md)). |

Each has a story that fails when its mend is taken out.

## The campaigns
`skerry fuzz --first 20200000 --seeds 16000` had eight failures. Two were the recoveries above, and one ran out of time. Five were wrong accusations:
- In three, a working ledger could not reach the eject station, and then the waiting carrier stopped. The checker counted an eject station that is down as a delay, but not one behind a split, which
  the ledger can't tell from it. It now counts both, unless the carrier has used the reject lane.
- In two, a retirement was granted but its answer was lost, and the fuzzer recorded it five seconds late. It is now dated from the request.

Then `skerry fuzz --first 21000000 --seeds 50000` ran at 2aacf6a, in 40 slices. **49,980 passed and 20 failed, so the aim of no failure but for running out of time was missed.** None broke promises 2 to 5.

| reached | times | seeds |
| --- | --- | --- |
| An abandoned request delivered over a minute late | 59,539 | 18,515 |
| One delivered after a restart | 61,696 | 12,279 |
| The operator cut off | 8,285 | 7,050 |
| The operator with an old folder | 7,898 | 5,252 |
| Two commands at once | 11,844 | 7,010 |
| Disks restored from before the site grew | 28,193 | 5,857 |
| From before stations were replaced | 8,687 | 2,420 |
| From before it shrank | 4,197 | 1,497 |

**One seed lost a task within the bound, and is mended** (21042717). Two stations of a site that had grown from three came back on old disks with the old plan. The third was then retired again,
so the two were all the stations in service, and they recovered alone. A site on two hosts first asks the eject stations for a newer plan, but that was decided only at the start. It is now also decided at a retirement,
for as long as the station has not recovered. The 50,000 seeds were not run again after this.

## Four more of those seeds
| seed | cause | mend |
| --- | --- | --- |
| 21005791, two plans of one version | A voter lost its disk after a plan was chosen and before it was published. | A station catches up before its vote counts (below). |
| 21047189, `unconfirmed` | Behind a split, the owner wrote a permit that it could not commit, and the eject station crashed. The carrier reported the reject lane to the other side, whose row had no permit, so the report was acknowledged and dropped. The permit was committed later. | The report is kept whether or not the row has a permit, and is not acknowledged until the row names a carrier. |
| 21040575, 503 | The checker did not know that on two hosts a restart waits up to 5 s for eject stations that it can't reach. | The checker allows that wait, on such a site and while an eject station is away. |
| 21041464, no outcome | The fuzzer's operator removed one of a ledger's two replicas from the plan while the other was down. A new station, which knew nothing of that ledger, confirmed the retirement. The ledger then waited for `--accept-loss`, and its 503s said so, but the operator never read them. | On such a 503 the operator asks for the retirement again, is refused, and accepts the loss. |

Each has a test that fails without its mend, and the last three seeds pass with those mends alone. The first mend adds messages, which gives every seed with a plan another history.
At e583f2c, `skerry fuzz --first 22000000 --seeds 1500` had no failure.

### Votes that outlive a disk
After each start, an induct station fetches the ballots of other induct stations and keeps the highest (`site_plan/plan_vote.py`). It has to hear so many that one of them remembers
whatever a majority took, though a third of the site's disks are lost. That is both others on a site of three, and left room for one dead station from four on ([a later check](93-auditing-late-requests-and-changes.md#a-second-check-the-changed-tests-and-the-last-mends) made that six).
It votes meanwhile, but says that it is catching up, and the command decides what counts. Such a vote counts only if every station votes that is not said to be off, so `--accept off:NAME` needs no rule at the stations.

Catching up is not enough by itself. A station could vote, lose its disk, and catch up from others that vote only afterwards. So the command counts only votes that were all held at one instant,
which it sees from each voter's answering twice in one incarnation. That costs 0.2 s in each of the vote's two rounds.

Larger quorums were not built, since they don't help when the voters lose their disks one after another.

## Still open
| seeds | what happens |
| --- | --- |
| 21001420 21013824 21029401 | Pickups stop for good while one robot is on a charger, and none is flat. |
| 21006930 21007358 21011287 21012061 21015030 21018425 21022919 21025465 21027047 21029804 21036498 21039056 | Robots were still picking parcels up when the run ended. All but the last have batteries of 100 s. |
