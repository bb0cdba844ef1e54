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

## A ledger that was founded on a stand-in
Seed 30005065 (at 9bcb3ee) left three robots with their parcels for ever. The site had seven stations on three hosts, so its ledgers had three replicas. induct-3 had every greeting answered
in a gap of 0.4 s between two cuts, and the second cut left it with induct-5, which is none of its planned mirrors. It founded its ledger on those two. Meanwhile the others retired induct-5.
They knew nothing of that ledger, took it to be where the plan puts it, and so saw no objection. One of two replicas can't commit, and the ledger waited for an `--accept-loss` that nobody had reason to give.

The founder and the retirement disagreed on where a new ledger is. **The first generation is now always the planned one**, and a commit quorum of it has to answer. That replaces two rules: the choice of
stand-ins, and the silent fifth replica above. A station that is silent at the founding is replaced later, like any silent mirror. The story is `test_a_ledger_is_not_founded_on_a_stand_in_that_the_others_may_retire`.

## A plan crossed lossy hops too slowly
The test of ten hops at 30% loss failed once. Its nodes drew their timing from one generator that the whole module shared, so the result depended on which tests had run before it, and on how many examples Hypothesis had tried.
With fresh timing and losses it failed for **one seed in four**. The "under 60 s" of [44](44-spreading-a-plan.md) had been one lucky draw. A hop takes about two broadcasts, and each cost a wait for the next stamp,
a delay before the answer, and a rest after it, of about 1 s each. Each row is 500 seeds. The crowd is 120 nodes with up to 40 neighbours each, at the same loss (20 seeds).

| option | ten hops: median, most | over 60 s | the crowd: time, bytes |
| --- | --- | --- | --- |
| As it was | 53 s, 86 s | 134 | 10.0 s, 74 kB |
| Answer a stamp that came during the rest, after it | 48 s, 82 s | 38 | 9.7 s, 75 kB |
| No rest | 45 s, 84 s | 38 | 9.4 s, 79 kB |
| Ask every 0.25 s while behind | 45 s, 79 s | 38 | 8.7 s, 83 kB |
| All three times 0.5 s | 34 s, 65 s | 1 | 7.3 s, 87 kB |
| **Ask and rest 0.4 s, and keep the delay** | 36 s, 58 s | 0 | 8.6 s, 102 kB |

The delay was kept because it is what stops a crowd from answering all at once. With 0.5 s (and the second row's change), 40 neighbours sent a latecomer over ten times the plan in 15 of 200 seeds, against 1 of 200 both before and now.
The plan here has 513 bytes, so the 60-byte stamps weigh far more than they do beside Hallbrook's 56 kB; the change was not measured at that size.
Every test of the module now starts from a fixed seed, and this one runs for seeds 0 to 49, of which 12 failed before. Losses have no bound: of 2,000 other seeds, 4 still take over 60 s, and the slowest 72 s.

## The next 50,000 seeds
`skerry fuzz --first 31000000 --seeds 50000` ran at d5a82c3. These are its failures.

**31045534, `carrier_lost` 6 s too soon: mended.** The carrier stood in an eject station's queue for 9 s, and was then removed from the plan. The ledger asks after a late carrier every 4 s, but a visit ends 1.6 s after the robot's last word,
so one lost packet before each question hid the whole wait. The ledger's patience then ran from the pickup. An eject station now also reports a carrier that has spoken in the last 4.5 s.
A wait that ends before the ledger's first question still goes unseen, and may bring a decision forward by up to 20 s of its 270.

**31015133, `carrier_lost` with too little excuse: the checker was wrong.** The carrier was down for 15 s and came back with an empty disk and the site's first plan, which lacked its parcel's eject station. It drove to another eject station
for a newer plan, as it should, and so arrived 10 s later, 0.4 s after its token was voided. The outcome was true, and came 31 s after the pickup, where the fuzzer's patience is 28 s. The history now records which eject stations each node's plan has, and the checker counts such a carrier as held up until its plan has the right one.

**31022367, tasks lost: mended.** It was within the known limit of [plan.md](3104-the-plan-in-full.md#old-disks-with-old-plan-files). A site grew from one station to two. The first lost its disk and started on the first plan, while the second station was down, the only eject station
of that plan was paused, and its own radio was deaf. It saw just what it would see at the site's first start, and after 5 s it founded a new ledger.
We first made every start on one or two hosts wait until an eject station has answered, which would cover old disks too. But a site's only eject station may be gone for good, and then a restart leaves its saved tasks with no outcome.
Of 10,000 seeds from 31300000, 76 have four induct stations at most and lose their only eject station for good, and 10 of those failed so. **Now only a founding waits**, since a station with no ledger owes no outcome, and all 76 pass.
The checker excuses that wait while every eject station of the station's own plan is away. What remains of the limit is an old disk, or an empty one together with an eject station that has the old plan too.

| seeds with no outcome in time | what happens |
| --- | --- |
| 31014909 31017434 | A robot crashed for good on the only charger, and the living ones wait for it. |
| 31000715 31020320 31020569 31030667 31032548 31037311 31040453 | One working robot was still picking parcels up, every 30 to 60 s, when the run ended. |
| 31009576 31009711 31009937 31009954 31014852 31029219 31029422 31029725 31034377 31039775 31049375 | Likewise, with one or two robots left. In all but one, the rest had run flat: their batteries last 100 s and start under 30%. |
| 31037868 | One robot, on a battery of 100 s, took 100 s to come back and claim the last parcel, 12 s before the end. |

## Still open from the first campaign
| seeds | what happens |
| --- | --- |
| 21001420 21013824 21029401 | Pickups stop for good while one robot is on a charger, and none is flat. |
| 21006930 21007358 21011287 21012061 21015030 21018425 21022919 21025465 21027047 21029804 21036498 21039056 | Robots were still picking parcels up when the run ended. All but the last have batteries of 100 s. |

## Six needless 503s at d230fcb
In 32032015, 32032102, 32035840 and 32009558, a ledger of three was founded without a promise from one member, which later looked like a lost disk, so one real loss shut the ledger: now all have to promise, or all but one of five or six.
In 32048840 a lossy wire kept a greeting unanswered for 3 s, and in 32022813 it hid that a mirror had joined and then left the owner out of a generation, for which it waited 8 s.
Both messages are now repeated sooner and that wait is 1 s, and the checker is unchanged (`tests/ledger/test_lost_messages.py`).

## The 50,000 seeds from 33000000
**33030890, `unconfirmed` though the robot knew.** An eject station crashed as it took a parcel, and came back 8 s after the robot had stopped waiting for it. The robot then queued at the only charger for 100 s, and reached no dock.
The ledger allows a witness one trip to a dock, but nothing made the robot take that trip. It could as well have stood idle, or behind an idle robot in a berth, and the same holds for a robot that has used the reject lane.
**A robot with an unacknowledged report now takes it to a dock before anything else**, unless its battery would not last. It tries the three nearest stations in turn, and goes back to the eject station after each.
The ledger therefore allows for a trip there and back, and for an emergency stop. A witness that breaks down or has to charge on its way can still be too late, and the checker would still object to that.

**33015315, a needless 503.** On a wire that lost 20% of its packets, two of three stations had not founded their ledgers after 4.5 s. Then the wire was split, and the third station crashed before it healed.
The checker allows a start 3 s. Greetings and proposals backed off to one in 0.5 s, and the earlier mends had each exempted one more case from that. **Both back-offs are now gone, with their exemptions**:
a proposer repeats every 50 ms, and so does a station that greets others before its own ledger works. The table gives the time until every replica has joined its ledger, at 20% loss, in 300 first starts (100 for six stations).

| stations, and the most that a packet is delayed | before: median, most, share over 3 s | now |
| --- | --- | --- |
| Three on two hosts, 5 ms | 1.4 s, 5.0 s, 10% | 0.8 s, 2.1 s, none |
| Three on two hosts, 100 ms | 2.1 s, 5.5 s, 18% | 1.7 s, 3.7 s, 2% |
| Four, 5 ms | 1.2 s, 4.0 s, 1% | 0.9 s, 2.2 s, none |
| Four, 100 ms | 2.2 s, 5.0 s, 18% | 2.0 s, 3.8 s, 2% |
| Six, 100 ms | 2.7 s, 6.6 s, 29% | 2.5 s, 4.7 s, 18% |

Restarts gain about as much. So on a wire that is both slow and lossy a start can still take over 3 s. That breaks the promise only if a lasting fault strikes just then.
The price is 20 small packets a second to each silent station, for each ledger that waits for it.

## The 50,000 seeds from 34000000
In both failures the nodes did what the documents say, and the checker lacked a fact. No node's code has changed.

**34034459, `unconfirmed` from a station that had lost its disk.** An operator started a replacement for an eject station on an empty disk, and left the old machine running. A parcel was picked up after that.
Its carrier spoke to the old copy, which got the unload permit, could not take the parcel, and was then stopped as a second copy. The carrier had crashed for good meanwhile. What became of the permit
was known only to a machine and a disk that the station no longer had, which is the case that promise 1 names. The checker dated that loss from the replacement's start, which was before the pickup.
The history now records when an old copy stops, and the disk counts as lost then. An old copy that stopped before the pickup excuses nothing.

**34036499, a 503 that was needed.** The wire's losses played no part. A fifth station was added to a site on two hosts, whose ledgers then had five replicas. A sixth came on a third host, which made it three.
The fifth station had not yet founded its ledger, and one of its two planned mirrors was down for 44 s. A ledger of three needs every member's promise at its founding, since it would otherwise not bear the loss of one disk
(see the six 503s above), so the station could not save safely. The checker knew only the older rule, which asks how many replicas an *earlier* ledger would have had. It now knows both.
The history records each plan's mirrors, so a silent station that is not one of them still excuses nothing, unless a retirement may have moved the ledger.

**Two known gaps remain.** A witness that has to charge or breaks down on its way to a dock can still be too late. The ledger can't tell it from one that stopped at the chute, whose parcel is owed an outcome.
And a start on a wire that is both slow and lossy can still take more than the checker's 3 s.

## The seeds from 35000000
A later change of the radio's timing gives some of these seeds other histories. So each was replayed at a82983d, where it fails, and passes with the mends but without that change. Each has a test that fails without its mend.

**35001091, `unconfirmed`: the checker was wrong.** An eject station crashed while it held an unload permit. Another site's machine then stood in its place for 11 s, and the carrier crashed meanwhile.
So the station never had the chance to hear the only witness, which is the case that promise 1 names. The checker took the other machine's start for the station's return. It now counts that time as an absence.

**35008000, `eject_down` too soon: mended.** A silence counts against an eject station only while the ledger can commit, but the ledger was tested only while the silent station had open tasks.
So 25 s of a split, in which it had none, counted towards a later parcel's patience. The ledger is now tested during every silence that may decide an outcome.

**35011890, a needless 503: mended.** A station on a site of two hosts restarted while the only eject station was down, and so had to wait 5 s for a newer plan. Two new plans came, and each began that wait again.
It would have ended at 31.9 s instead of 25.5 s. But a mirror crashed at 31.5 s, and a ledger of three needs every member to restart.
The 5 s now run from the first question that an eject station left unanswered. After a new plan the station still asks for at least 1 s, since the plan may give the eject station another address.

**35044189, a 503 that was needed: the checker was wrong.** A site grew from two stations to three, and one was paused while its ledger was still moving from the two. Another restarted, and so needed the paused one.
An operator asked for that one's retirement without accepting a loss, and was rightly refused, since its ledger could not commit without it. The checker took the request for the deed.
It still does, except while the retirement is not granted, no loss is accepted, and some ledger can't commit without that station.
