# 3105. The auction in full

This entry has every rule of consensus, bidding, gossip, rebalancing and charging, with its constants. It is the text of the manual at a32d9c24, which [was shortened](../docs/3100-a-manual-by-the-readers-job.md), and it is not kept up to date.

## The auction

The auction decides which robot drives to which parcel. It is a consensus-based bundle auction (CBBA): each robot
greedily builds an ordered *bundle* of parcels that it bids on, and neighbours exchange bids until they agree on a winner
for each. None of it is needed for safety, since [only a parcel's station can load it](../ARCHITECTURE.md#why-cant-a-parcel-be-picked-up-twice). A wrong claim costs a wasted
drive, and never a second pickup. The code is in `src/skerry/auction`, where `bidding/`, `gossip/` and `rebalancing/` each have their settings in a `config.py`.

| term | meaning |
| --- | --- |
| slot | A numbered record of an induct station's. The station *lists* a waiting parcel by putting it into a slot. |
| bid | When a robot can be at the dock, after everything earlier in its bundle. Sooner is better. Its *cost* is the time until then. |
| bid ahead | A bid for one of a station's next parcels, which has not come yet. The station *ties* a parcel to it. |
| claim | The best bid for a parcel that a node knows of. A node's *view* is all its claims. |
| lease | The time for which a claim stands unless its robot renews it. |
| logical time | A clock that counts seconds and jumps forward to any later time that it hears (`net/radio/logical_clock.py`). No wall clock is read. |

### Consensus is a merge (`consensus/`)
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

#### How this relates to CBBA
| CBBA (Choi, Brunet and How, 2009) | Skerry |
| --- | --- |
| winning bids y and winning agents z | the claim table |
| the conflict table of 17 rules | keep the greater record |
| a time stamp for each agent | a round for each slot, and leases |
| an outbid agent releases everything that it added later | it releases nothing: later parcels have only come nearer, and are priced anew |
| a task is inserted anywhere in the path | a task goes on the end, or replaces one. So later bids are always dearer, which is the condition for convergence |
| agents bid for tasks that exist | they also bid ahead, so a new parcel mostly has its winner from the start |
| synchronous rounds of the whole state | changes are flooded as they happen, and anti-entropy mends losses |

#### An example
Parcel P waits at induct-0, for which nobody has bid ahead. Robot 1 is 20 s away and robot 2 is 50 s away. Both hear the listing at time 100. Robot 1 backs off for 32 ms and
bids "120". Robot 2 would back off for 80 ms, hears the better bid first, and says nothing. Now shelving cuts robot 2 off. It hears no
heartbeat, so by time 110 the claim has lapsed in its view, and it bids "160". When the islands meet, robot 2's neighbour sees
a digest that is not its own, and they exchange the one record. "120" is the greater, so everyone names robot 1, and robot 2 looks for other work. Had robot 2
reached the dock first, the station would have given it the parcel and told everyone so.

### Bidding (`bidding/`, `auctioneer.py`)
A robot's bundle has an entry for each [load position](../docs/bundles.md) and one more, and each is a bid with the robot's own price and lease. An entry without a parcel is a bid ahead, at the station to which [rebalancing](3105-the-auction-in-full.md) has sent the robot.
Bids ahead travel in the robot's advert, and not in the claim table, so they need no agreement. One bit in every 3 s renews their lease, and rides on frames that are leaving anyway (`auction/rebalancing/bid_leases.py`).

1. **The dock decides** (`pickup_order.py`). A parcel that finds an empty robot in a berth leaves at once, and is never listed. Otherwise the first parcel goes to its claimant if that is in a berth, and else to
   any empty robot that is. Parcels that came within a second of each other may leave in either order, except from a first-in, first-out belt.
2. **The station ties each new parcel to the best bid ahead** (`bids_ahead.py`), so a burst is listed with its claimants. A robot's next bid is a handling time later while it has a free position, and else a round trip later. A bid whose lease is
   nearly over is not used, so no claim is ever invented. The station also keeps the claims of robots that are about to arrive in their order of arrival, or of their places in the line.
   A solid robot's tie allows at least 10 s for that line. A robot that has been loaded leaves its claim for the station to close or pass on, and withdraws it only if neither has happened after 2 s.
3. **Robots bid directly for what is left** (`selection.py`): a parcel for which no bid ahead remained, or whose claim has lapsed, even in an island without its station. They back off in proportion to their cost, so most hear a better bid first.
   Among stations a robot prefers the lowest cost, less 0.3 s for each second that the oldest parcel has waited. It trades its claim only for a margin, unless the other parcel has waited two minutes longer.
4. **Damping** (`damping.py`). A robot outbids a claim only if it would come sooner by 24 s, or by a tenth of the claim's cost if that is more, and corrects its own bid when that is out by half as much.
   No claim is traded in its first second, for 2 s after a jump of the clock, or for up to 2.4 s while frames are late. In a storm the withdrawal of an old parcel's claim gets as long to spread. In a *storm*, when over 30 claims a second change hands, none is traded at all, and robots that can drive bid directly only for their first entry.
5. **A better bid is said again** (`bundle.py`). A later round beats a better bid, and each island runs up rounds of its own. So a robot whose claim is pushed out by a far worse one in a later round repeats its bid in that round, and wins.
6. **Requirements.** No robot is named for a parcel whose requirements it lacks. One that meets them puts such a parcel before ordinary ones and before topping up its battery.
7. **Admission control** (`admission.py`). While 32 parcels on the site are unclaimed, a station lists only two that it can't tie. While 450 are listed on the whole site it lists only eight, which bounds the work of a merge.
   A backlog from a full table, a flood or a fleet's first seconds is listed in turns: 80 parcels a second on the whole site, but at least two at each station. An untied parcel counts as three.
8. **A flood is told from a trailer before either is listed** (`flood_tally.py`). For each dozen tasks that reach it together, a station floods one bit while it is still saving them, and after the first dozen it listens for 80 ms.
   Up to 30 dozen on the site are listed as they are saved. Beyond that, those stations wait until a second after their last task, and then share 80 listings a second.

A fleet that is *halted*, by an emergency stop, has to come to rest in its claims too. So its bids are durations and not times, its leases and its margin (6 s) are shorter, it trades claims only from 1 to 3.5 s after a calm has ended,
and its stations stop listing 6 s after the last arrival.

When a whole fleet starts, nothing is listed while its clocks meet. That is a second for each 100 robots, up to 6 s, or up to a second for each 80 m of a larger floor's length plus width.

#### What bundles are worth
Bidding ahead is worth much, and a bundle's length little. At peak, [most parcels](../ARCHITECTURE.md#who-chooses-a-parcels-robot) go to a robot that is already in a berth, and nearly all others to a bid ahead.
These are simulated bursts of 300 parcels on 600 robots ([the method](160-bids-ahead.md)). Textbook CBBA's row is from an even burst on a fleet that stands still, and the others from skewed-burst.toml.

| | bids that robots flood, for each parcel | until 99% are agreed |
| --- | --- | --- |
| textbook CBBA | 146 | 24 s for all |
| direct bids only | 2.2 | 0.79 s |
| one bid ahead | 0.7 | 0.72 s |
| **two bids ahead** | 0.4 | 0.60 s |

Belt wait is the same with bundles of one and of two. The dock gives its first parcel to whoever comes, and plans the tour itself, so a bid need not price one as in CBBA. Rebalancing decides the wait.

### Gossip (`gossip/`)
**Records are flooded:** a node that learns one sends it on at once (`broadcast.py`). A node that has been silent for a quarter of a second sends a *beacon*. Adverts and robots' status reports
go in whatever frame is leaving. So does a *hello*, about twice a second, which lists the relaying nodes that the sender hears.

**Waking a process is most of what a node costs.** Every frame carries a *digest*, four bytes that stand for all its sender's records, and wakes a hearer only if that differs from the hearer's own.
So a group that agrees sleeps through its beacons. When records follow each other closely, a node *naps* for 4 to 70 ms after it has passed them on (`naps.py`).
If frames come late, processors or the air are short, and robots' naps grow to 150 ms. In the surge of a burst or a merge they are half as long.
Robots tell each other how late they are. [Waves, steps and questions](4550-a-late-wave-is-no-flood.md) slow down by that, and [stations list less](4520-a-late-fleet-is-told-less.md).
A step that brings only gossip runs none of the bidding rules. It reads frames in place, and keeps its state in [flat tables](../CONTRIBUTING.md#hot-modules).

**Few nodes relay.** A node whose neighbours are all well served by other relays goes *quiet* (`neighbours.py`), but relays many new records if it hears them only from another quiet node. No node sends more than an equal share of what the air can carry.

**Loss is mended in four ways,** of which only the last is needed for agreement.

| way | when | what a node does |
| --- | --- | --- |
| ride | always | It puts a record into its next two frames as well, or into one while many records are arriving (`send_queue.py`). |
| repeat | beside a *weak* link, whose ends share fewer than two relays | It repeats a record every 24 ms, up to four times, until the far end shows the same digest. |
| hurry | when it learns of a new claimant, while those are few | It brings its next two beacons forward, and has the record in them even if it is quiet. That reaches a robot whose links have changed since the last hellos. |
| anti-entropy | when a neighbour's digest differs, and no change in flight explains it | It sends that neighbour a *summary*, with one byte for each few slots. The two then exchange the records in which they differ (`anti_entropy.py`). That is also all there is to a merge of islands. |

#### Waves
Each flood wakes every node, so a busy site sends its news in *waves*. A site is *busy* once news wakes 700 robots in an average period of 0.2 s, over the last few seconds. For 1,100 robots that takes five records a second, and 600 never have waves.
In a fleet of up to 2,000, periods with a rush of floods don't count, so bursts and storms begin none.

1. **One induct station is the *root*** (`waves.py`): the one nearest the middle of the floor that its group can hear. Every frame names the latest wave, and its sender's distance from the root in hops.
2. **A new record travels to the root along one path** (`inward.py`). Each hop is a *call*, a short frame that wakes only the neighbour that it names, and that is repeated until that neighbour is heard to pass it on.
   Calls don't count against a node's share of the air. The writer acts on its record at once, but leaves it out of its digest (`own_records.py`). So no other node wakes meanwhile. A robot that overhears a record about itself does the same.
3. **Five times a second the root floods all that has come.** A node therefore wakes about as often on a site of any size. Nothing is hurried or repeated later. A node beside a weak link sends the wave's frame twice,
   and one whose wave is 40 ms late sends a beacon. If its digest shows that it has missed a wave, its neighbours send it those records at once.

A parcel that is open to bids, and a robot's new bid, are still flooded at once. So is a record that no neighbour takes over, or that the waves have twice failed to bring back.
Agreement therefore never depends on a root, and two roots or none only cost steps. Waves add about 0.25 s to an allocation ([the journal](2580-waves.md) has the figures).

#### Restarts, docks and keys
A robot that restarts in a crowd passes nothing on while it learns a large table, and keeps its share of the air for summaries. That ends after about 2 s, or once four neighbours have shown its own digest.

A robot in a berth also exchanges records with the station over the dock link (`dock_sync.py`), so a dead radio starves neither.
A new radio key doesn't disturb any of this, but [a revocation](../docs/threat-model.md) parts the group for some seconds, and has it learn the listings anew.

## Rebalancing and charging

A robot needs most of a minute to reach a station, and a parcel should wait seconds. So robots have to be there
before the parcels are. *Rebalancing* decides where a robot without a parcel goes: to a dock, or to a charger.
Every robot decides for itself, from what it has heard and from the advice of stations. No promise rests on it, since a wrong choice costs only
a drive. The code is `auction/planner.py` and `auction/rebalancing/`; every setting is in `rebalancing/config.py`.

### What is said (`adverts.py`, `intent.py`, `demand.py`)
An *advert* is a hint of 7 to 38 bytes that goes in radio frames which are leaving anyway, and that nobody asks for if it is lost. A node holds the newest from each source, and forgets them when the radio's key is revoked.

| advert | from | says | is sent |
| --- | --- | --- | --- |
| `StationDemand` | a station | its rate of arrivals; its *surplus*, which is robots at the dock less parcels waiting; the oldest parcel's wait; its stock and weight; the price of charging; its special parcels; a robot that has stopped on its way | when robots could not have foreseen the surplus, and every 6 s (3 s with parcels waiting) |
| `RobotIntent` | a robot | the dock or charger that it is bound for, from where and when it will be there, whether it is in that charger's queue, and its charge | when that changes or the time slips; every 25 s on a charger |
| `Advice` | a station | up to eight robots that it would send to other docks | at most every 4 s |
| `Unusable` | any robot | that a dock is silent, that [a chute is full](3106-transfers-and-vehicles-in-full.md#what-a-carrier-does), or that it finds a charger held by a robot that says nothing | once; every robot that gets a charger withdraws it for that charger |

An intent stays true while its robot drives, so it is not renewed while the dock is far off. Within 10 s of the dock a robot
renews it every 5 s for the station's sake, and nobody passes that on. A node passes on only adverts about its
40 nearest stations, so the traffic at a node does not grow with the site. One advert of each station in every 20 s
goes everywhere; on a site of more than 40 stations that period is longer, so that they are two a second in all.

Where near stations are out of radio reach, beacons repeat old adverts, which carries them from island to island.

### What a robot is worth (`marginal_value.py`, `supply.py`)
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

Where robots [take several parcels](../docs/bundles.md), a station advertises the robots that its parcels call for (`load_sizes.py`). It divides its rate by what robots have lately taken, and its waiting parcels by what they could take.

Nobody counts on a robot that has ceased to renew its bids near the dock: the station says so within 5 s.
With solid robots, a robot counts only 5 s after it is due, no value begins long before the bay could load it, and a bay that will be full is no choice (`bay_room.py`).

### Choosing (`rebalancer.py`)
A robot chooses as soon as it will be free within two minutes, and looks again every few seconds, at its four nearest
stations and now and then at thirty. Of the thirty it always weighs the one with the oldest parcel, once that has waited 20 s. It takes the highest value less a small cost for the drive. Each robot
maximises what it adds to one common sum, so this is a potential game, and best responses settle. Three things keep
dozens of robots from answering one shortage before they hear of each other: they look at few stations, at random
times; another station must be better by a margin, which grows each time that a robot turns; and in a crowd, a small gain is taken only now and then.

A robot's intent also carries its [bids ahead](3105-the-auction-in-full.md#bidding-bidding-auctioneerpy).
Claims come first: a robot that has won a parcel fetches it. But if it has lost touch with the station, the parcel
has probably left, and the robot may give the claim up for a better target, unless that parcel had already waited two minutes. While it is over 9 s from the dock, it may give it up for a charger.

### Advice (`adviser.py`)
A robot can judge only its own move, but a shortage is often best mended by a chain of moves or a swap, of which no single step pays.
So every 4 s each station solves an assignment problem for its own dock and the four nearest, with the same values. It covers the robots that are bound for those, have no claim, and will be free within 30 s. Stations that weigh the same dock take turns.
The station advertises the changes that gain a margin, and a robot makes its change if its battery and the bay allow.

This applies where at least six robots are on their way to a station, and to those that have twice the charge that the guard asks. They then weigh other stations at only a tenth of their looks. One that hears no station chooses for itself, so no station is needed.

### Parcels with requirements (`special_demand.py`)
A station advertises one kind of *special* parcel at a time: their share of its arrivals, and how many wait. They are a second queue, which only capable robots serve, and whose
waiting counts up to five times, the more the fewer robots are capable. A capable robot at the dock would soon leave with an ordinary parcel. So it may **stand by** instead:
it stops 5 s from the dock, or stays on a charger, until a special parcel comes nearby or the ordinary ones need it more.
While a special parcel waits, for up to 90 s, idle robots that can't take it stand by too, up to 15 s away, so that the line is clear for the one that can.

### Charging (`floors/guard.py`, `charging.py`, `charge_price.py`)
**The guard** needs no radio. A robot goes to a dock only if it could carry a parcel from there to the farthest eject
station and then reach a charger, with an *allowance* in hand. That is enough to stand for 400 s at a dead eject station or in a
queue, and to drive 20 s to another charger (at most 15% of the battery). If neither the dock that it is bound for nor the
nearest passes, the robot is *recharging*: it takes no work until it has had a turn on a charger. So is a robot that would fall below the guard while it waited in its dock's line, and one with nothing to fetch that fails the guard for a station that it should go and look at, or for
the station of the oldest parcel that has waited 20 s with too few robots on their way. A robot that is out of service obeys the guard too. If a floor's longest
errand needs over 90% of a battery, robots leave their chargers with 90%, do not turn back, and may run flat.
A robot takes a further parcel only if it passes the guard after the tour that it has already. Before each leg of a tour it checks again, and charges with its parcels aboard if it must.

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

### Stations out of reach (`reachability.py`)
A robot that has stood at a silent dock for 30 s says so, and all robots leave that station for a minute, or until it
speaks. The 30 s may be spread over several visits. A station that nobody has heard for three site-wide periods may have a dead radio and parcels waiting, so the
nearest idle robot goes to look, and the dock link puts the station in touch. A robot neither begins nor goes on with such a search while it hears of an unclaimed parcel that has waited
for longer than that station is overdue, so no parcel is passed by for ever.

### A blocked belt
A belt is *blocked* once robots that could take its parcels have been at its dock for 40 s, or for twice `handling_s` if that is longer, and none has been loaded (`blockage.py`). Something may stand on its berths, or it may be jammed.
The station then lists only one parcel for each set of requirements, and asks for one robot for each, so the others go to other belts. `skerry status` names the place and the robot that waits there. The first loading ends the blockage, and the station lists the rest at once.

A robot needs no radio to turn away (`stuck_docks.py`). It has waited *in vain* once it has stood at a dock for two minutes with a claim, or with no word of the station. It then avoids that station for five minutes,
while another has work for it or is unheard, or until it hears that the blockage has ended. If it has no other work and hears of another robot, it still leaves a blocked belt for 15 s, so that the other can try.

### In an emergency stop
A halted robot keeps its target, and ignores its falling charge, so a fleet that stands still changes no claim. It renews
its intent for its neighbours every 2 s, which is how a station can tell that the fleet stands.
After 60 s that intent names no dock any more, so that robots which can drive no longer count it as about to arrive.
One whose vehicle has [stalled](3106-transfers-and-vehicles-in-full.md#routes) keeps its target too, but gives up its claims and advertises no target, so that others come in its place.

The journal has the measurements: [64](64-intents.md) for the adverts, [65](65-scarcity.md) and [212](212-where-the-long-waits-come-from.md) for the choice
of station, [66](66-charging.md) and [213](213-holding-the-fleets-charge.md) for charging, [214](214-standing-by.md) for requirements, and [67](67-claims-kept.md) for claims.

## Robots that carry several parcels

### Loading

The next parcel goes to the fullest robot in a berth that is not being loaded. An empty robot takes the first parcel in line.
A robot that has a parcel takes the one that suits its tour best, among those that came within 40 s of the first. An [urgent](../docs/cutoffs.md#who-goes-first) parcel or a first-in, first-out belt leaves no such choice.

| a robot with room leaves | if |
| --- | --- |
| after `dwell_s` | no parcel has come for it |
| once no parcel is waiting | it has one that is urgent or has a priority |
| at once | it has one with under 2 minutes of slack, it is drained, [its battery](3105-the-auction-in-full.md#charging-floorsguardpy-chargingpy-charge_pricepy) might not last for more, another robot needs its berth, or the station has restarted or is silent |

A longer dwell fills more robots, which suits a small fleet, and delays each first parcel by as much.

### The tour

The station tries every order of the parcels with each of their [chutes](../docs/chutes.md). It takes the tour with the least driving, the shortest lines and the shortest way back to a belt. A parcel that is urgent or has a priority goes first.
So a task's `eject` may change until its robot has left.

If a chute is full, drained, crowded or dead, the robot takes its other parcels first. That chute's parcel is then sent on, or waits, as it would alone.
Parcels that all have to wait take turns of 80 s. The robot orders its stops anew when a parcel is sent to another chute, and after a restart.

A parcel is [overdue](../docs/promises.md#the-promises) only once its robot has had time for the whole tour, in any order. Whenever a station hears the robot with one parcel, the wait for all of them begins anew.
