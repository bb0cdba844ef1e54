# 74. Twenty thousand seeds after the rewrite

The ledger, the task's identity, the site plan, the gossip and charging were all rewritten in one day. The aim was 20,000 fresh
seeds of `skerry fuzz` with no failure. A seed costs 1.4 s of CPU, so that is seven minutes on 72 cores. The first campaign
passed 11,991 of 12,000. Seeds below are named for the record only: a seed means something else after any change.

## Batteries: parcels that nobody fetched
Most failures were "saved, but never picked up" with a battery of 100 or 300 s. They looked alike and had five causes. A trace of
each robot's target, charge and the charge that each dock needed told them apart in a minute.

| what the robots did | cause | mend |
| --- | --- | --- |
| Stood at a dock for ever at 40%, with the charger free (720509) | The guard barred the far dock where parcels waited, but only the nearest dock could start recharging. | A robot with nothing to fetch recharges for the station that it should look at, or for a parcel that has waited 20 s. |
| Left the charger full, and turned back at 89% | The need was capped at 90% and tested again at every cell. | The cap applies to the whole trip from the last charger, so it falls as the robot drives. |
| Turned back two cells short (22910) | It passed nearer to another dock, whose errand was longer. | The nearest dock counts only if the goal fails too. |
| Shuttled between the charger and a dead station (21919) | The battery lasted for 10 s at the dock, and a dock is given up after 30 s. | Silence adds up over visits, and the robot remembers having given up for longer than its advert lasts. |
| Worked steadily, and ran out of time (32854) | See "Where the test was wrong". | |

The first guess, made by reading, named the first two. With only those mended, 6 of the 13 seeds tried still failed.

## A frozen fleet that stirred
Promise 3 wants identical views in a fleet that has long stood still. It failed for about 10 ms in one seed of several thousand.

- **A claim that its robot never heard of** (720803). A station bid for a deaf robot while that drove. The fleet froze, and the robot
  restated the claims that it knew as halted. Its heartbeat also renewed the unknown one, which lapsed as overdue 14 s into the freeze,
  a few milliseconds apart at each node. Halted robots now have heartbeat bitmaps of their own, which renew only halted claims.
  Two bits for each robot would have doubled the blocks at all times. Separate blocks cost something only while some robots are halted and others are not.
- **A robot's own bids, counted late.** The audit found this one at full size. The damping saw them at the next unrelated change of
  the table, took that for the end of a calm, and allowed trading again. They are now counted at once.

## A ledger that took 20 s to recover
When all three replicas have restarted, recovery needs all three. A replica that has promised answers "busy" to other proposers until
its patience ends, and that had just been made to grow to 8 s for the sake of slow disks. After two proposers had collided, one replica
was left waiting for an abandoned proposal. The next proposer went ahead without it, failed, and left another waiting, and so on in
turns (812671, 814911). Now "busy" counts only if the replica's promise is not below one that the proposer has already heard of.
Safety never rested on "busy".

## A parcel rejected at a station that was running
With 20% loss on the dock link, a robot never finished its handshake with a restarted eject station (852015). That takes six packets,
the robot tried once a second, its turns in the berth lasted 5 s, and its time in line counted as silence. A robot that has missed an
answer now repeats after 0.1 s whenever any packet comes. This makes the failure far rarer. It cannot make it impossible.

## The test world
A paused station woke and relabelled a parcel twice in one virtual instant, back to its first label. The world drops facts that it has
seen before, so the parcel kept the wrong label (811092). And `skerry fuzz --strategy central` crashed on every case that changes the
site, since the dispatcher's link carries no plans. It now keeps to fixed sites.
