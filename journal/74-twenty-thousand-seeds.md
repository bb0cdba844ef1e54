# 74. Twenty thousand seeds after the rewrite

The ledger, the task's identity, the site plan, the gossip and charging were all rewritten in one day. The aim was 20,000 fresh
seeds of `skerry fuzz` with no failure. A seed costs 1.4 s of CPU, so that is seven minutes on 72 cores. The first campaign
passed 11,991 of 12,000. **The last passed 19,972 of 20,000, so the aim was missed.**
Seeds below are named for the record only: a seed means something else after any change.

## Batteries: parcels that nobody fetched
Most failures were "saved, but never picked up" with a battery of 100 or 300 s. They looked alike and had five causes. A trace of
each robot's target, charge and the charge that each dock needed told them apart in a minute.

| what the robots did | cause | mend |
| --- | --- | --- |
| Stood at a dock for ever at 40%, with the charger free (720509) | The guard barred the far dock where parcels waited, but only the nearest dock could start recharging. | A robot with nothing to fetch recharges for the station that it should look at, or for a parcel that has waited 20 s. |
| Left the charger full, and turned back at 89% | The need was capped at 90% and tested again at every cell. | The cap applies to the whole trip from the last charger, so it falls as the robot drives. |
| Turned back two cells short (22910) | It passed nearer to another dock, whose errand was longer. | The nearest dock counts only if the goal fails too. |
| Shuttled between the charger and a dead station (21919) | The battery lasted for 10 s at the dock, and a dock is given up after 30 s. | Silence adds up over visits, and the robot remembers having given up for longer than its advert lasts. |
| Worked steadily, and ran out of time (32854) | Most of the fleet had run flat. | None: see "What still fails". |

The first guess, made by reading, named the first two. With only those mended, 6 of the 13 seeds tried still failed.

## A frozen fleet that stirred
Promise 3 wants identical views in a fleet that has long stood still. It failed for about 10 ms in one seed of several thousand.

- **A claim that its robot never heard of** (720803). A station bid for a deaf robot while that drove. The fleet froze, and the robot
  restated the claims that it knew as halted. Its heartbeat also renewed the unknown one, which lapsed as overdue 14 s into the freeze,
  a few milliseconds apart at each node. Halted robots now have heartbeat bitmaps of their own, which renew only halted claims.
  Two bits for each robot would have doubled the blocks at all times. Separate blocks cost something only while some robots are halted and others are not.
- **A robot's own bids, counted late.** The audit found this one at full size. The damping saw them at the next unrelated change of
  the table, took that for the end of a calm, and allowed trading again. They are now counted at once.
- **A redirection** (846925, 853282). The station took the parcel out of the views when it wrote the new route, 2 ms before the commit
  let it relabel the parcel, which is the news that the checker sees. The parcel now stays listed until the commit, unless a robot comes.

## A ledger that took 20 s to recover
When all three replicas have restarted, recovery needs all three. A replica that has promised answers "busy" to other proposers until
its patience ends, and that had just been made to grow to 8 s for the sake of slow disks. After two proposers had collided, one replica
was left waiting for an abandoned proposal. The next proposer went ahead without it, failed, and left another waiting, and so on in
turns (812671, 814911). Now "busy" counts only if the replica's promise is not below one that the proposer has already heard of.
Safety never rested on "busy".

Another "needless 503" was a refusal that was right (865465). A ledger had formed a joint generation with a sixth replica, and all
stations crashed before it was established. Recovery then rightly waited for five of six, but the history still said four of five.
A move is now recorded when it is formed.

## A parcel rejected at a station that was running
With 20% loss on the dock link, a robot never finished its handshake with a restarted eject station (852015). That takes six packets,
the robot tried once a second, its turns in the berth lasted 5 s, and its time in line counted as silence. A robot that has missed an
answer now repeats after 0.1 s whenever any packet comes. This makes the failure far rarer. It cannot make it impossible.

## A robot that waited for ever at a running station
A row remembers the four lowest-numbered lives of an eject station that were cleared to unload it, and a clearance is granted once the request
shows in the committed row. A fifth life with a higher number never showed (890941). Such a row already counts as "may have been taken", so a
fresh read quorum that knows of no void is now enough. The station's patience should have ended the wait in any case, but every lost word began a new
visit, and the count with it. It now adds up over visits.

## A handover to a robot that the station did not name
A restarted station awarded a parcel, the belt was not ready, and in those milliseconds the previous incarnation's epoch came back by radio (910139,
896769). Removing that epoch's records left the station's recorded view empty, though the award stood and there was one pickup. The station now names its winner again.

## The test world
A paused station woke and relabelled a parcel twice in one virtual instant, back to its first label. The world drops facts that it has
seen before, so the parcel kept the wrong label (811092). And `skerry fuzz --strategy central` crashed on every case that changes the
site, since the dispatcher's link carries no plans. It now keeps to fixed sites.

## Where the test was wrong
Four changes to the checks were proposed to somebody who had not written them. Three were accepted.

- **The checker counted a pause as time to listen** (809156). An eject station restarted while it waited for a clearance, and was paused 1.1 s
  later. The carrier died for good during the pause. Nothing can then say whether the parcel was taken, so `unconfirmed` is the only true
  answer. The checker still demands that 2 s are enough to hear a carrier, but now 2 s in which the station runs.
- **And a second crash likewise** (867132). The station was back for 53 ms, and the carrier lost its disk before the next start.
- **The operator broke the failure bound** (848113). It gave an eject station a copy of a lone induct station's disk, later gave that copy
  back as "another node's", and at last restored the stale original. That is an old disk on a site with no replica. It now copies the other node's own disk.
- **Refused: more time for a fleet with flat robots.** The run would have gone on beyond its 900 s while pickups were under 150 s apart. That
  is less strict, since one flat robot, which the system itself can cause, would buy unlimited time. So those seeds still fail.

## What still fails
- **A new induct station that waits for a dead one.** Just before the last campaign, the rule for founding a ledger was made stricter, to close a
  second pickup (`Ledgers._one_may_be_silent`). Where the stations that are as old as the newcomer can't hold five replicas, because they are few or share hosts,
  it now waits for every station, and answers 503 meanwhile. The checker still expects any site of five to do without one. With the old rule put back, all 22 such seeds
  pass. Either the checker must learn the hosts and the order of adding, or the rule must become finer: a station that is new in the current plan can't have had a ledger before that plan.
- **A few survivors of a flat fleet, with a battery of 100 s.** The load is drawn for the whole fleet. All but one or two robots run flat
  early, often because they start too low to reach a charger or to outlast its queue. The rest must charge after nearly every parcel, and
  need over 900 s for 16 to 34 parcels. As a diagnosis, ten such seeds were run with the refused overtime. Nine delivered everything, by 943 to
  1,474 s, with no gap above 125 s. In the tenth the last robot also ran flat, after 1,825 s. The central dispatcher failed in the same
  way on two of three such seeds, and lost its whole fleet on the third. Better charging might save some of them: a robot keeps its charger until it is
  nearly full while others run flat in the queue, and the guard always allows for the farthest eject station. A fleet of one can be too slow
  without any flat robot (946297), and once was without any battery (865186).
- **An eject station whose brief return is hidden** (845073, once in about 90,000 seeds). It was down for 19 s, up for 3 s, and down again. The induct
  station's own wire was cut for just those 3 s, so it added the two silences and gave a waiting parcel up as `eject_down` 19 s into the second,
  where the patience is 28 s. The eject station was down at that moment, and the parcel was diverted, not lost. Starting the count anew whenever a
  station finds itself cut off would mend this case, but a flapping wire could then put the outcome off for ever.

## The last campaign
`skerry fuzz --first 940000 --seeds 20000`, in nine parts, at the commit "Nor count a second crash as time in which a station could hear a carrier".
Nothing had been mended on these seeds. They covered 567 virtual hours, 267,544 saved tasks and 244,898 handovers. **19,972 passed.**
No seed lost a task, picked a parcel up twice, gave an untrue outcome, or broke promises 2 to 5.

| failures | clause | cause | seeds |
| --- | --- | --- | --- |
| 22 | promise 6, needless 503 | A new station waits for a dead one. | 940195 941873 941897 941939 942313 944906 944911 945114 945864 946114 947082 948533 948891 950823 952565 952978 953024 953493 955287 958547 959091 959304 |
| 6 | promise 1, no outcome | One robot with a battery of 100 s was still delivering when the drain ended. In five the others were flat. | 940990 946297 947704 952578 958425 958758 |

How often the operator did what, and to which kind of node:

| action | robot | induct | eject |
| --- | --- | --- | --- |
| add | 5,173 | 4,790 | 3,337 |
| close and reopen |  |  | 1,180 |
| double | 626 | 493 | 795 |
| double at a new address | 620 | 505 | 761 |
| give another node's disk | 394 | 676 | 350 |
| give another site's disk | 187 | 282 | 162 |
| move | 561 | 968 | 481 |
| move in the plan only | 540 | 931 | 416 |
| plug in another site's |  |  | 1,255 |
| remove carefully | 507 | 433 | 429 |
| remove carelessly | 555 | 456 | 460 |
| replace | 732 | 1,191 | 624 |
| replace, on an old plan | 440 | 653 | 299 |

Other actions, and some rare paths:

| path | times | seeds |
| --- | --- | --- |
| barcode: again, after the last attempt was pruned | 1,447 | 742 |
| barcode: again, while the last attempt is kept | 32,309 | 7,767 |
| barcode: at a second station | 34,731 | 7,217 |
| old copy stopped by a new plan | 2,386 | 1,550 |
| old copy stopped by a peer | 833 | 675 |
| operator: cancel | 43,520 | 8,644 |
| operator: drain | 15,242 | 10,164 |
| operator: retire | 3,586 | 3,586 |
| refused to run: another node's disk | 1,420 | 916 |
| refused to run: another site's disk | 631 | 500 |
| refused to run: not yet in its plan | 13,391 | 6,863 |
| refused to run: removed | 1,610 | 1,214 |
| refused to run: second copy | 82 | 77 |
| refused to run: wrong address | 1,545 | 1,130 |
| site operator: close and reopen an aisle | 1,995 | 1,113 |
| site operator: leave stations on an old plan | 14,758 | 7,101 |
| site operator: remove and add a charger | 310 | 202 |
| site operator: sign rival plans | 2,074 | 1,127 |
| parcel_redirected | 6,505 | 2,889 |
| ledger_moved | 34,303 | 7,830 |
| ledger_inherited | 5,535 | 3,377 |
| disk_found_empty | 30,459 | 5,822 |
| disk_found_old | 3,895 | 1,561 |
| fenced | 5,150 | 2,156 |
| voided_token | 872 | 439 |
| clearance_never_came | 551 | 234 |
| unconfirmed_eject_restarted | 72 | 71 |
| unconfirmed_corrected | 496 | 170 |
| auction_epoch_overtaken | 2,547 | 775 |
| auction_opening_put_off | 232 | 153 |
| auction_recharging | 26,754 | 3,666 |
| world: flat battery | 2,227 | 981 |

Never reached: `ledger_damaged`, since the fuzzer keeps within the failure bound, and `cleared_beyond_the_lives_kept`. Both have tests of their own.
