# 428. The fine print of the robots

These sections left the manual when [it was rewritten](425-a-shorter-manual.md). They hold rules, reasons and rare corners that a user doesn't need, as they stood shortly before version 0.3.0. Nobody keeps them up to date.

## Consensus is a merge

Each slot has one record of 26 bytes. **Of two records for a slot, every node keeps the greater.**

| fields, in order of precedence | written by | meaning |
| --- | --- | --- |
| epoch, slot version | the station | Raised at each start or change of a parcel's destination, and whenever a parcel comes or goes. They supersede all earlier claims. |
| round | a robot | Raised only to take back or worsen its own bid. |
| bid key | a robot | The bid, negated. Any robot that can drive beats any that is under an emergency stop, or *halt*. |
| robot, expiry | a robot | The claimant, and the end of its first lease. |
| eject station, rank, requirements | the station | The parcel's likely chute, its place in the order, and a bit for each capability that it needs. |

Keeping the greater is commutative, associative and idempotent, so the claim table is a conflict-free replicated data
type (CRDT). A lost frame and a reunion of islands are one case, and a merge costs one record a slot however long the split was.

**Leases.** Logical time is cut into intervals of 3 s, and leases end only where an interval does. A first lease lasts 7 to 10 s, or 3.5 to 6.5 s
in a halt. To keep its claims for longer, a robot sets its bit in the interval's *heartbeat* bitmap. Bitmaps merge by OR, so renewing thousands of claims costs a few records.
A bit can't say which incarnation of a robot set it, so for 12 s after a start a robot renews each claim by itself.

**Jumps of the clock.** When islands meet, the nodes of one jump ahead in logical time, though no time has passed. They move the leases and bids that they hold by as many
intervals, so no view changes. The rounding may shorten a lease by 2.2 s, or lengthen it by 0.8 s (2 s in a halt), but lengthens it only once in 6 s.
To a node whose own clock stood still, as in a frozen virtual machine, the time that it missed also looks like a jump. So a node passes no moved claim on until it hears a
neighbour that still has the former time, or has the same records. Meanwhile it asks for its neighbours' copies, and after a second it ends the rest.

## Bidding

A robot's bundle has two entries, and each is a bid with the robot's own price and lease. An entry without a parcel is a bid ahead, at the station to which rebalancing has sent the robot.
Bids ahead travel in the robot's advert, and not in the claim table, so they need no agreement. One bit in every 3 s renews their lease, and rides on frames that are leaving anyway (`auction/rebalancing/bid_leases.py`).

1. **The dock decides** (`pickup_order.py`). A parcel that finds an empty robot in a berth leaves at once, and is never listed. Otherwise the first parcel goes to its claimant if that is in a berth, and else to
   any empty robot that is. Parcels that came within a second of each other may leave in either order, except from a first-in, first-out belt.
2. **The station ties each new parcel to the best bid ahead** (`bids_ahead.py`), so a burst is listed with its claimants. A robot's second bid is its first plus the round trip with its first parcel. A bid whose lease is
   nearly over is not used, so no claim is ever invented. The station also keeps the claims of robots that are about to arrive in their order of arrival, or of their places in the line.
3. **Robots bid directly for what is left** (`selection.py`): a parcel for which no bid ahead remained, or whose claim has lapsed, even in an island without its station. They back off in proportion to their cost, so most hear a better bid first.
   Among stations a robot prefers the lowest cost, less 0.3 s for each second that the oldest parcel has waited.
4. **Damping** (`damping.py`). A robot outbids a claim only if it would come sooner by 24 s, or by a tenth of the claim's cost if that is more, and corrects its own bid when that is out by half as much.
   No claim is traded in its first second, or for up to 2.4 s while frames are late, and in a storm the withdrawal of an old parcel's claim gets as long to spread. In a *storm*, when over 30 claims a second change hands, none is traded at all, and robots that can drive bid directly only for their first entry.
5. **A better bid is said again** (`bundle.py`). A later round beats a better bid, and each island runs up rounds of its own. So a robot whose claim is pushed out by a far worse one in a later round repeats its bid in that round, and wins.
6. **Requirements.** No robot is named for a parcel whose requirements it lacks. One that meets them puts such a parcel before ordinary ones and before topping up its battery.
7. **Admission control** (`admission.py`). While 32 parcels on the site are unclaimed, a station lists only two that it can't tie. While 450 are listed on the whole site it lists only eight, which bounds the work of a merge.
   A backlog from a full table, a flood or a fleet's start is listed in turns: 80 parcels a second on the whole site, but at least two at each station. An untied parcel counts as three.
8. **A flood is told from a trailer before either is listed** (`flood_tally.py`). For each dozen tasks that reach it together, a station floods one bit while it is still saving them, and after the first dozen it listens for 80 ms.
   Up to 30 dozen on the site are listed as they are saved. Beyond that, those stations wait until a second after their last task, and then share 80 listings a second.

A fleet that is *halted*, by an emergency stop, has to come to rest in its claims too. So its bids are durations and not times, its leases and its margin (6 s) are shorter, it trades claims only from 1 to 3.5 s after a calm has ended,
and its stations stop listing 6 s after the last arrival.

When a whole fleet starts, nothing is listed while its clocks meet. That is a second for each 100 robots, up to 6 s, or up to a second for each 80 m of a larger floor's length plus width.

## Gossip

**Records are flooded:** a node that learns one sends it on at once (`broadcast.py`). A node that has been silent for a quarter of a second sends a *beacon*. Adverts and robots' status reports
go in whatever frame is leaving. So does a *hello*, about twice a second, which lists the relaying nodes that the sender hears.

**Waking a process is most of what a node costs.** Every frame carries a *digest*, four bytes that stand for all its sender's records, and wakes a hearer only if that differs from the hearer's own.
So a group that agrees sleeps through its beacons. When records follow each other closely, a node *naps* for 4 to 70 ms after it has passed them on (`naps.py`).
If frames come late, processors or the air are short, and robots' naps grow to 150 ms. In the wave of a burst or a merge they are half as long.
A step that brings only gossip runs none of the bidding rules. It reads frames in place, and keeps its state in flat tables.

**Few nodes relay.** A node whose neighbours are all well served by other relays goes *quiet* (`neighbours.py`), but relays many new records if it hears them only from another quiet node. No node sends more than an equal share of what the air can carry.

**Loss is mended in four ways,** of which only the last is needed for agreement.

| way | when | what a node does |
| --- | --- | --- |
| ride | always | It puts a record into its next two frames as well, or into one while many records are arriving (`send_queue.py`). |
| repeat | beside a *weak* link, whose ends share fewer than two relays | It repeats a record every 24 ms, up to four times, until the far end shows the same digest. |
| hurry | when it learns of a new claimant, while those are few | It brings its next two beacons forward, and has the record in them even if it is quiet. That reaches a robot whose links have changed since the last hellos. |
| anti-entropy | when a neighbour's digest differs, and no change in flight explains it | It sends that neighbour a *summary*, with one byte for each few slots. The two then exchange the records in which they differ (`anti_entropy.py`). That is also all there is to a merge of islands. |

A robot in a berth also exchanges records with the station over the dock link (`dock_sync.py`), so a dead radio starves neither.
A new radio key doesn't disturb any of this, but a revocation parts the group for some seconds, and has it learn the listings anew.

## What a robot is worth

From a station's surplus and the intents, a robot knows how many robots the station will have had by any time.
The station is *short* whenever more parcels than that have come. The **value** of one more robot is the waiting
that it would save: the expected harm of the oldest unserved parcel, summed from the robot's arrival on.
A parcel's harm grows with its wait, because the tail is what counts. A moment 19 s ahead counts 1/e, because
later decisions can still mend it.

At a station that gets a parcel every 10 s, in weighted seconds of waiting that the robot prevents:

| the station has | value of a robot that is there now | in 10 s | in 40 s |
| --- | --- | --- | --- |
| three robots at the dock | 22 | 22 | 15 |
| one robot at the dock | 45 | 43 | 25 |
| one at the dock, and two due in 15 and 25 s | 27 | 26 | 15 |
| a parcel that has waited 5 s, and the same two due | 87 | 60 | 25 |

A station is valued as of its last advert, however old. The older that is, the less its weight counts, and the more
the drive there costs, since robots that one has not heard of have probably gone there too.

Robots move only to near stations, and only for a margin, so a whole wall could stay short while another had robots to spare.
So each station advertises its **stock**, the surplus that it expects soon, and a **weight** for its values, which is the higher the less stock the stations round it have.

Nobody counts on a robot that has ceased to renew its bids near the dock: the station says so within 5 s.
With solid robots, a robot counts only 5 s after it is due, no value begins long before the bay could load it, and a bay that will be full is no choice (`bay_room.py`).

## Charging

**The guard** needs no radio. A robot goes to a dock only if it could carry a parcel from there to the farthest eject
station and then reach a charger, with an *allowance* in hand. That is enough to stand for 400 s at a dead eject station or in a
queue, and to drive 20 s to another charger (at most 15% of the battery). If neither the dock that it is bound for nor the
nearest passes, the robot is *recharging*: it takes no work until it has had a turn on a charger. So is a robot that would fall below the guard while it waited in its dock's line, and one with nothing to fetch that fails the guard for a station that it should go and look at, or for
the station of the oldest parcel that has waited 20 s with too few robots on their way. A robot that is out of service obeys the guard too. If a floor's longest
errand needs over 90% of a battery, robots leave their chargers with 90%, do not turn back, and may run flat.

**A turn is short,** so that a fleet whose batteries are all low comes back to work one robot after another. It ends when the robot has
half an allowance above the guard, and has then charged for as long again as plugging in took. With the default battery that is 2.6 points above the guard,
or 16 s. The robot then bids. If it wins nothing and nobody is waiting for the charger, it may stay on and top up.

**Topping up** is economy. A second on a charger has a price, in inverse proportion to the charge that the robot has above the guard.
A free charger is weighed like a dock: as the value of reaching its nearest station after a short stay, plus the charge gained in the stay. So a robot stays on its charger
while its station is unlikely to be short in the next few seconds, and the robots on chargers are the fleet's reserve.

**The fleet's charge is held.** Each station adds up the changes of charge in the intents that it hears. The price grows by a factor of e for each 22 s of work, or 0.4 points of the default battery, by which the mean has fallen below
its recent highest (more gently with under 150 robots). So a rush spends the charge above 75%, and below that the chargers put back ever more of what the work takes, even if belts then wait longer. The 30 robots of shift.toml have 80 to 85% in a lull, and 65% after 90 minutes of rush.

**Sharing.** A charger belongs to the robot whose intent has it there first. A recharging robot displaces one that is
topping up, and queues behind another that is recharging only if that is quicker than driving on.

| what goes wrong | what follows |
| --- | --- |
| A robot dies on a charger. | The next to come finds the charger taken, and nobody claiming it but those in its queue. It says so and drives on, and the others avoid that charger for ten minutes, or until a robot gets it and says so. |
| A robot is cut off. | It takes every charger for free, and tries the nearest. If all are taken, it waits its turn. |
| A robot runs flat all the same. | It withdraws its claims and its intent. Its parcel becomes overdue, and gets its outcome like that of any stopped carrier. |

## What a carrier does

No robot is on the wire, so only a chute can tell a carrier where else to go (`robot/course.py`).

| its chute | the carrier |
| --- | --- |
| is full, drained or no longer the task's, and another can take the parcel | is sent to that one. Its time for the trip begins anew. |
| is full or drained, and no other can | leaves the berth, waits off the lanes, and asks again every 10 to 20 s (3 s if robots form no lines). A solid robot whose task has several chutes waits and asks at a chute at least 20 m away. That time doesn't count towards `overdue` or `carrier_lost`. |
| has no place in its line, or another robot says by radio that it is full, drained or crowded | asks the way at a chute at least 20 m away and routes round the place, so that no crowd forms (`robot/crowds.py`). Only solid robots whose task has other chutes do this. |
| is out of service, like all the others | takes the parcel to the reject lane, and the task ends `chute_full`. |
| is silent | asks the way at one of the three nearest other chutes, once a minute. If the task has other chutes it first asks after 10 s, and also if its chute can't reach the ledger. |

If a wait or a detour leaves it too little charge, it charges with the parcel aboard. Its task then reads `overdue`, but is not given up before the whole fleet could have had a turn on the chargers, or for 30 minutes.
A chute counts `chute_full_s` itself, and begins again when its station restarts.

## What each forgery meets

They may listen to, record, send on and jam any link.

| they try | what happens | where |
| --- | --- | --- |
| a forged, changed, cut or oversized radio frame | Dropped and counted before it is parsed. The tag is a keyed BLAKE2b of 64 bits: at the radio's full rate, one forgery would take over three million years, or a tenth of that if the frames have the most tags that a change of key allows. | `net/radio/` |
| a recorded radio frame | Dropped if it was heard before, or is over 1 s old on the fleet's logical clock. A node that has just started, or hears a clock that is far ahead, believes it only once a neighbour echoes its random greeting. A recorded greeting is answered, so replaying many can make an idle node send about thirteen times its usual bytes. | `net/radio/transceiver.py` |
| a forged or recorded dock or wire message | Dropped and counted. The tag has 128 bits and covers sender and addressee. Each counter is accepted once, under a random ticket that a restart forgets. | `net/authenticated_channel.py` |
| a recorded signal of the interlock | It has no effect. A vehicle is held or called back only by a signal with its present one-time ticket, and a station heeds only an answer with its own nonce, and a "not moved" only once. | `transfer/interlock.py` |
| a forged or recorded call to a drained robot | A drain in it needs a tag that only that robot and an induct station can make, and a later version than the robot's. A recorded call is passed on, at most one a second by each robot, and can keep a robot parked that no true call reaches. | `net/radio/calls.py` |
| a forged or older plan | Refused: it needs the site's signature and a higher version. | `site_plan/exchange.py` |
| a forged or recorded answer to `skerry plan` or `skerry keys`, or vote | Not believed: it needs a tag that only its station's key can make, for that one request. The station counts as silent. | `site_plan/challenge.py` |
| a forged ballot, or the plan inside an overheard one | A ballot needs the site's signature, and the plan in it has none until a majority has accepted it. | `site_plan/plan_vote.py` |
| a guessed or overheard pickup token | It is of no use without its robot's key. A handover doesn't rest on it: the belt gives a parcel once. | `model/ledger_rows.py`, `induct/loading/handover.py` |
| false offers, stamps or pieces of a plan | They spoil no download: each true piece carries its path to a Merkle root that the operator has signed. Posing as a neighbour that has the plan silences the true ones for 15 s, and up to 0.7 s more for each neighbour. False requests for pieces get at most a tenth of the air, and false stamps of an older plan about a fifth, at Hallbrook. | `site_plan/seal.py`, `transfer.py`, `exchange.py` |
| HTTP without a token | 401 before the body is read. Every listener, the console's too, has one set of limits from the accept to the close. A flood of connections pushes out its own, and none that has shown a token. | `runtime/api/middleware.py`, `http_server/` |
| a revoked token | 401. It is checked on arrival, before the request acts, before the answer and during a stream. A station that has just started answers 503 until its plan is confirmed. | `runtime/api/middleware.py`, `induct/membership/plan_confirmation.py` |

What they still can do:

- **Read.** Radio, dock and wire are authenticated, not encrypted. Barcodes, positions, the plan and the ledgers'
  rows can be overheard. So can an API token, unless TLS is on, and it is off until you configure it.
  `/metrics`, `/healthz`, `/readyz` and `/openapi.json` need no token; they show destinations, but no barcodes.
- **Slow things down.** Jamming or flooding a link is a fault like any other: it costs time, and never a right
  answer. To delay a plan, and so a revocation, takes a flood that fills the link or the processor.
  There is no rate limit, so a host on the wired network can make a station's answers slow.
- **Relay.** Nothing measures distance. A repeater makes far nodes neighbours, and a frame held back for under
  a second is a late frame.
- **Replay across a restart of the whole fleet.** The logical clock then starts again, so under the same key a
  recorded frame is fresh once more for the two seconds in which the clock passes its old value. So it is, too, in an
  island whose clock is behind. Its claims then stand until their leases end. That costs driving, never a parcel.
