# 3101. The ledger in full

This entry has every rule of the ledger, with the cases that need several faults. It is the text of the manual at a32d9c24, which [was shortened](../docs/3100-a-manual-by-the-readers-job.md), and it is not kept up to date.

## The ledger

The ledger keeps [promises](../docs/promises.md) 1, 6 and 8: a saved task gets a true outcome, a refusal is true, and a parcel goes down only one of its chutes. Promise 2, one pickup, rests on the belt, and the ledger only records it. Each loading waits for that record.
The auction plays no part in any of them.

Each induct station **owns** a **ledger**, with one **row** for each task. The ledger is held by six **replicas**:
its owner and five **mirrors**, which are other induct stations or [mirrors without belts](../docs/zones.md#mirrors-without-belts). [Smaller sites](3101-the-ledger-in-full.md#smaller-sites) have fewer. The code is in `src/skerry/ledger`.

A row's fields only grow (`model/ledger_rows.py`), so two copies of a row are merged by a **join** that keeps the greater
of each field. Any replica may write. It syncs the row to its disk and then sends it to the others, who join it into
theirs, sync, and send back what they then hold.

> A value is **committed** once four replicas have held exactly that value. Any two such quorums share a replica, so
> **the committed values of a row form a chain**: of any two, one contains the other. Whatever can't be taken
> back is said only of a committed value.

Four is the *commit quorum*. Any three replicas are a *read quorum*, and between them have all that is committed.

There is no log, and no write has to pass through a leader. One replica, the **sequencer**, has two jobs of its own: it numbers new tasks and outcomes, and it keeps the timers.
It is the owner, or a mirror once the owner is retired. Beside its rows, a ledger has one **header** with a few counters.

A replica takes a new task's row only once it has every earlier one that is not known to be committed (`ledger/save_order.py`). So no fault keeps a task and loses an earlier one of its batch.

### One parcel

| step | who | the row gains | waits until it is committed |
| --- | --- | --- | --- |
| save | station | the request, a serial number, a random salt from which its token is made | the 201, and the parcel's place on the belt |
| hand over | station | the carrier | the loading |
| call off | the station's incarnation that is still holding the loading back, after 3 s, or one whose belt has withdrawn the parcel unpicked | no carrier, and a count of call-offs. Only the carrier with the highest count stands | every further offer |
| permit | any replica, asked by the eject station once the robot has answered it | that station's *incarnation* (which of its starts this is) and the request's number | the unloading, which needs a committed value that has this request and is not void |
| receipt | any replica | `delivered` | the outcome, and the acknowledgement after which the eject station may forget the parcel |

A token is a keyed hash of the row's salt and the robot's name. A robot that has lost its token is known by its name.
Since each carrier is committed before its loading, any replica can refuse a permit for a parcel that is still on its belt.
For a task that version 0.1.0 saved, a mirror that knows of no pickup gives the station 1.5 s to refuse, and then grants a permit that names no carrier.

An eject station *withdraws* a request that has had no answer for 1.6 s: it records that permit as unused, and asks for another once the answer has come.

### Changing chutes

A row's **route** is the client's list of chutes, which only a redirect changes. Its **heading** is the one of them that the parcel is bound for. Any replica may change the heading, since no permit depends on it.

Each permit names its chute. A chute **releases** a permit by saying that it has not used it and never will, and it is a **holder** until it has released all of its own (`model/permits.py`).
An eject station that is stopped with SIGTERM, or restarts for a plan, first releases every permit that it has left unused. After SIGTERM it repeats that for about a second.
Each request releases all that have been recorded as unused, so a chute that hears no answer is soon no holder either. A replica remembers each release, so one that overtakes its request still counts.

> A permit is granted only on a committed value that lists it, whose route has that chute, and in which no other chute is a holder.

Committed values form a chain, so at most one chute can unload the parcel, whatever its carrier or its label says. Its receipt writes that chute into the outcome.
A dead chute is therefore passed over unless it is a holder. If it is, the carrier is sent back to it.

A redirect of a carried parcel takes two commits. The sequencer has the holders release their permits, and *proposes* the new route, which stops all permits. Once a value with the proposal and no holder is committed, any replica makes it the route. Clients are shown only the route.

A row has room for the permits of four incarnations. Once it lists two, or one of another chute, and has no holder, the same two commits empty the list: one closes that *round* of permits, and one opens the next.

A chute tells every induct station when it fills or is drained, and every 5 s while that lasts. No promise rests on that news, since the chute itself refuses to unload.
A drain is saved by a quorum of all induct stations, as a robot's is. A chute's disk may be old, so after each start it has a read quorum of them asked about its drain, and unloads nothing until then.

### Answers

No answer goes back on one that a client has had, at the owner or at a mirror. Each shows only committed values, and all that were committed when its request came.
One function holds every answer back until it has that evidence (`induct/roles/quorum_read.py`). After `answer_s` without it, the answer is 503.

| answer | evidence |
| --- | --- |
| the 201 to the request that saved the task | its own commit |
| a final outcome in the sequencer's stream | none: nothing can follow it |
| a mirror's stream | as for a list. Its cursor stops at the number up to which the sequencer has said that all are committed, and later outcomes come *early*, without one (`ledger/mirrored_outcomes.py`). Without a read quorum it has only final outcomes. Unless every commit needs this mirror, those all come early, up to 1,024 of them |
| the final outcome of an attempt that the request names (for a read without `uid`, if all earlier attempts have one too) | a read quorum shows that it has not been pruned. One that is asked for by its `uid`, or is under a day old, can be no other task's, and does without: at once at its station, and after 1 s at a mirror |
| a 410 at a mirror | as for a list, since it names the next attempt |
| any other answer about one task: a read, a repeat, a change, a 404, 409 or 429 | a read quorum sends the task's row, and what they hold of it is committed |
| a 404 at a mirror | that, and the word of the owner unless it is retired, since it may have written its mirrors off. If no late copy is to be stopped, that of all its [keepers](3101-the-ledger-in-full.md#keepers) will do |
| a 429, and a 404 or 422 that a late copy could undo | all that, and the [refusal](3111-the-apis-corners.md#late-copies) is committed |
| a list, `earlier`, and the stream's word that there are no more outcomes | *read repair*: the replica compares digests of all its rows with a read quorum's, and what differs is fetched and committed (`ledger/read_repair.py`) |

So a split into three and three, which leaves a read quorum on each side, gives 503 on the side that holds a change that it can't commit.
If a delivery lacks one of its times, the replicas first vote on which to show, so that those never change (`model/delivery_times.py`).

The sequencer sends its mirrors the header every 5 s. By this *heartbeat* an idle station notices within 7 s that it has no quorum, and says so at `/readyz`. It also probes its own disk every second.

### The logic never waits for the disk

An induct station queues its changes, and a thread syncs them in groups (`model/write_behind.py`). Every wire or dock message, answer and diversion waits at a *gate* until all earlier changes are synced. So a crash looks like an earlier crash. Radio frames don't wait, and the answer that a task is saved or cancelled waits only for its own row and the ledger's generation. The belt's file is written after the station's disk, and only the signals of a transfer wait for it. A new plan is the one write for which the logic does wait.

A save takes two syncs in a row: the station's, and then its mirrors'. If a commit fails, the gate stays shut until there is room. The station then answers only 503, and its mirrors take the reads.

### Waits follow the round trip

Packets between induct stations carry time stamps, from which each station measures the round trip, syncs and waits for a processor included (`net/round_trips.py`).
A request is repeated after one and a half round trips, and at least 50 ms. After a second without an answer, that wait grows to 0.5 s. Timeouts add the longest recent round trip, so the times on this page are those of a quick site.
Slow disks and busy processors therefore cost time, and cause few more messages. Pings whose loss counts as proof of silence keep their fixed rate, and a question that still waits for the station's own disk does not count as unanswered.

A station that starts greets each other induct station once. On a site of over 16, those answers also confirm its plan and tell it the drains.

### When no receipt comes

The sequencer marks the parcel *overdue*, and asks the eject station whether the carrier is waiting there. If it stays away:

1. The sequencer writes `void`. Once that is committed, every unload permit is either in the row already or will be refused,
   because committed values form a chain.
2. The eject station is told. It answers with a receipt, or voids the token and says which incarnation it is in.
3. The outcome is `carrier_lost` if no incarnation of the eject station can have used a permit. Otherwise it is `unconfirmed`, whatever the carrier says of having kept or rejected the parcel, since a robot may be in false hands.
   A carrier's word for a drop does count, so it is first given the time to report one.

`induct/outcomes/overdue.py` has every transition, and [the runbook](../docs/runbook.md#a-stranded-parcel) explains each reason. A lost parcel is decided about 5 minutes after its pickup, or [later with solid robots](3107-the-rules-of-the-road-in-full.md#the-rules):

- The trip's end is estimated from the distance and the carrier's speed. An emergency stop that robots report at any dock is added, up to `standstill_max_s` (1,800).
- The parcel is overdue `overdue_s` (30) after that end.
- It is voided once the carrier's *lease* is over (`induct/outcomes/carrier_leases.py`). That lasts until `grace_s` (120) after that end, or a quarter of the trip if that is more, and for a round trip to any chute at which the carrier may [ask the way](3106-transfers-and-vehicles-in-full.md#what-a-carrier-does).
  It never ends sooner than `give_up_s` (270) after the carrier was last seen, unless that has since reported using a reject lane.

| what the sequencer knows | the lease |
| --- | --- |
| A station has heard the carrier with its parcel. Any replica that is told passes that on. | It begins anew from that station, for up to 70 minutes from the first such sighting. If it is only sent back to a chute that is free, just the first counts. |
| As the lease nears its end, the carrier's status reports say that it is loaded, and driving or charging, as in a jam. Every induct station is asked for them. | It lasts for `give_up_s` from each, until the carrier is `standstill_max_s` overdue. A report of an empty deck takes that back. |
| The carrier may be waiting at a chute that is silent: one from which it was sent on, or the one that it had before a redirect. | It does not run out until that chute counts as gone or, after a redirect, until the carrier could have asked at an induct station. |
| It may have missed a sighting, since it has restarted or a chute was long silent. Or a plan has closed an aisle. | It lasts for a trip from any cell. |

**Time counts towards giving up only while the ledger can commit.** The wait starts again if the sequencer restarts, or can't commit for 2.5 s. So a wire that fails every few minutes puts the decision off to about 15 minutes, or 35 if the eject station is dead.
A busy eject station can't see who is in the line behind its berth, so one that is never idle adds up to 30 minutes in a fleet of hundreds. Every such wait [has a bound](3102-every-bound.md#waits).

An eject station that gets no permit holds the carrier, and serves the robots behind it. It turns the carrier away only if that has no more than 3% of a battery beyond what it takes to reach a charger. That parcel ends `carrier_lost`.
The eject station may be the one that is cut off, and given up. So a carrier that has been held for 405 s drives to an induct station, asks whether its task has an outcome, and goes on to the chute that the task has by then (`robot/outcome_trip.py`). It uses the reject lane only if the task has an outcome.

### Generations

A ledger passes through numbered **generations**. (Viewstamped Replication, from which they come, calls them views.) A generation names the replicas
and has an initial state, and is recorded on each replica's disk. A replica takes part only in a generation that it has
joined since it last started, because an old disk looks just like a good one. So a restart, a retirement, the replacement of
a mirror and a new plan are all one thing: some replica proposes the next generation (`ledger/generation_proposer.py`).

| phase | what happens |
| --- | --- |
| poll | The proposer finds out who is there, and the latest generation. Without a quorum it goes no further, and disturbs nobody. |
| prepare | Each replica promises, on its disk, to commit nothing more in earlier generations. |
| confirm | Each says so again, and must not have restarted in between. So at one instant a whole quorum held the promise. |
| fetch | The proposer joins the rows of those who were in the latest generation. Rows that it already has are not sent. |
| install | Those who confirmed **replace** their rows with that state. Once four have, it is committed. |

With six replicas, forming a generation takes five, which have three in common with any four that committed a value. So **two disks may have gone
back unnoticed while a third replica is silent**, and nothing committed is lost. Four are enough if three of them have kept running, since
those certainly have their disks. A write that was not committed is either in the
initial state or gone for good. It can't come back after the station has contradicted it, say by refusing the task.

The first replica of a generation is its sequencer. It commits a new **epoch**, a number that outranks all its earlier ones,
scans the belt, and only then answers or hands over. A sequencer that keeps running keeps its own writes through a change of generation.

The ledger stands still from the prepare to the install, so a replica with a bad link must not be the proposer. As with Raft's pre-vote, a member that is outside a working generation asks one inside it to propose in its place.

Within a [volume](3101-the-ledger-in-full.md#write-offs-and-volumes), a generation that is formed under a newer plan outranks all that are formed under older ones. After a plan that changes the induct stations or their hosts, every ledger forms one, even if it stays where it is.

#### Witnesses
Founding, recovery and catching up all go by one rule (`ledger/witnesses.py`):

> A **witness** is a node that has answered since it last started, and that would know if the ledger had gone further. Silence is no evidence.
> An empty disk is evidence only while the failure bound counts it among the two that a ledger may have lost, which is if the plan has put that ledger on it ever since the generation was formed.

| to conclude that | it takes |
| --- | --- |
| a mirror is in step | Its acknowledgement in this generation, and its echo of every drain and retirement. |
| a ledger never existed | Every induct station in service. One may be silent only if those that have been in the plan as long as the owner are enough for five replicas. Those that were added later can't vouch for the time before they came. |
| a station that restarts has the drains and retirements | A commit quorum of its own ledger, before it serves. Before it loads a parcel, a read quorum of all induct stations: all of up to three, three of four, four of five or six, and 21 of 40. |
| a generation is the latest | A quorum for a restart, or else every station in service. |
| a site on one or two hosts has not grown | [More than half of its eject stations](3104-the-plan-in-full.md#old-disks-with-old-plan-files), at every start. |

A station that lacks the evidence answers 503, however long that takes, and names those that it waits for.

#### Quorums never shrink
A retired or removed station does not vote, but it counts towards its generation's size until a later generation has dropped it.

Sometimes the replicas that answer can't be sure that their generation is the latest, because those that knew of a later one may be gone or on old disks.
**Then every induct station in service has to take part** (`ledger/quorum.py`), since any of them may know better. Unless enough replicas have kept running, this is so in three cases:

- Too few replicas are left for a restart, because the others are retired, known to have lost their disks, or no [witnesses](3101-the-ledger-in-full.md#witnesses).
- The generation has three replicas or fewer, and the site has since grown, so that its ledgers bear more lost disks than this generation does.
- No ledger, as the plan now places it, has a commit quorum among the replicas that answer.

The last two matter because the promises limit lost disks only within each ledger as it is now.

So a station on an old disk answers 503, finds the later generation once a station that knows it is up, and catches up with no operator.

A commit quorum of the old generation still has to install the next. If too few are left for that, the ledger waits until an operator has
**written off** the missing members with `skerry retire --accept-loss`. The next generation then consists of those who are left, in a new [volume](3101-the-ledger-in-full.md#write-offs-and-volumes). That too takes every station in service,
so a disk that is restored later can't use the acceptance a second time.

#### Evacuation
A silent owner may still be loading, so a mirror can't just write a cancellation, which could cross a carrier on its way. It forms a generation without the owner, whose **initial state has the cancellations** (`ledger/evacuation.py`): of every open row with no carrier, unless lost disks may have taken that.
No lift starts until its carrier is committed, and that state has all that the old generation will ever commit. It also has a new epoch, so the owner drops its uncommitted writes when it returns, and begins as after a restart.

#### Retirement
The station that is asked (`induct/membership/station_retirement.py`) pings the retiree for 1.5 s, and meanwhile asks all the others for the latest generation of every ledger.
It refuses with 409 if:

- the retiree answers;
- a ledger that names the retiree has no commit quorum among those that answered; or
- the silent replicas of any ledger could commit, because they may have moved that ledger to the retiree.

While any other station in service is silent, it gives the same reason with 503, since that one may hold the grant of an earlier request.
`accept_loss` overrules the last two. The refusal, and `GET /v1/nodes/NAME/retire`, name the ledgers that this would seal.

The answer is 200 once a second station has the retirement on its disk. With `accept_loss`, one disk is enough if no neighbour in the ring answers at all.

#### Write-offs and volumes
Stations that are written off may still run behind a cut, and go on with their ledgers there. So those who are left close the ledger's **volume** and open the next (`ledger/volumes.py`).
The volume is the highest part of a ballot, so a station that has heard of the new one never returns to the old. **Only one side ever decides a task:**

| members that are left | the ledger is | its old tasks |
| --- | --- | --- |
| a majority: three of five, two of three, or one of two | *continued* | go on as before. The others are too few to commit. The two stations of a ledger of two must never write each other off. |
| fewer, or too few with their disks | *sealed* | keep the outcomes that are known to be committed. The others end `unconfirmed` with their tokens void: they get no loading and no permit, and are diverted. A receipt still makes one `delivered`. |

A station tells its mirrors that a task is committed as it tells the client. A row that is not known to be committed may never have been saved. It leaves a tombstone, so its read or repeat gets 410 with the reason `written_off`. A parcel on the belt that has no row is diverted, and ends `unconfirmed`.

A station may have an empty disk. If some of its mirrors are written off and the others have no ledgers either, nobody can say that its ledger never existed. (Three or more that were added after the written-off are taken to be new, if another station still has its ledger.) The same holds once any five stations of a site that has had zones are written off.
The ledger then begins sealed, and says `lost`. So does that of any retired station of which no copy is left. If those in service would know of it, it never existed, and begins empty with no loss.
Whether a ledger is continued or sealed, its owner begins as after a restart, and first waits until most of its [keepers](3101-the-ledger-in-full.md#keepers) have stored the new volume. A sealed ledger that has its owner's disk then takes new tasks. Without that disk it may lack whole tasks, and never says 404: it says 503 until an operator accepts the loss, and then 410 `written_off`.

#### Stations that were written off, and return
A station keeps its rows as a **closed copy** when it leaves a volume or learns that it is retired, and offers them to the ledger's sequencer (`induct/membership/take_back.py`).

A copy only fills in a task that the ledger lacks, or an outcome in place of none or `unconfirmed`, and only if that is known to be committed. Nothing comes back open, and every outcome comes in the stream with a new cursor.
`unconfirmed` is corrected even if either side has pruned the task. The copy's tombstone has the outcome, and a sealed ledger keeps the rows of up to 4,096 such tasks aside (`ledger/trip_notes.py`).
`skerry export` prints a disk for a person.

An owner that loses its disk behind the cut knows of no write-off. It waits for its [keepers](3101-the-ledger-in-full.md#keepers), and says `lost` if two of them have a checkpoint of the new volume. It works on in the old volume only if an operator confirms the plan in their place. When it returns, it serves only once its ledger has taken its copy, and then says `lost`.

#### Where the replicas are
The plan says which stations exist and on which hosts. From that, `ledger/placement.py` says where a ledger *ought* to be: on its owner
and the next five stations in a ring, no two on one host, and spread over [the zones](3104-the-plan-in-full.md#zones) if the site has any. Where it *is*, only its generation says. When the two differ, the ledger moves
by itself in two steps. A **joint** generation needs quorums of the old replicas and of the new. Once that is committed, the next drops the old,
who delete their rows and remember where the ledger went.

- A retired mirror is replaced at once. So is one that has left requests unanswered for `replace_after_s` (20 s) or whose disk is full. That takes a station on a host that the ledger
  does not use yet. It gets its place back when it returns. A death is noticed at the next write, read or heartbeat.
- If the sequencer of a retired station's ledger is silent for as long, the next mirror takes that job.
- At its start a station greets all the others, who tell it which ledgers it holds. A station with an empty disk **founds** its ledger only if its [witnesses](3101-the-ledger-in-full.md#witnesses) have never heard of it.
- An eject station asks the owner, then the planned mirrors, and then every station in turn.

#### Smaller sites
A ledger has as many replicas as the site has hosts with an induct station or [a mirror](../docs/zones.md#mirrors-without-belts), up to six. With only one or two hosts, it has as many as there are stations, up to six.
`skerry init`, `skerry status` and `GET /v1/station` say what is given up.

| replicas | to commit | to restart | what is given up |
| --- | --- | --- | --- |
| 6 | 4 | 5, or 4 of which 3 kept running | nothing |
| 5 | 4 | 4 | nothing that is promised, but two that die together stop their neighbours until they are written off |
| 4 | 3 | 4, or 3 of which 2 kept running | after a power cut, a dead station stops those that share its ledgers until it is retired |
| 3 | 3 | 3 | while any is down, nothing is saved or unloaded, and a dead one has to be written off |
| 2 | 2 | 2 | while either is down, nothing is saved or unloaded, the other tells only final outcomes (it may have been written off unawares), and a dead one has to be written off |
| 1 | 1 | 1 | a lost disk loses the tasks |

#### More lost disks than that
A retired station counts as a lost disk until it has been replaced. Replicas tell each other how far their disks have come, so most losses are noticed.
If three are known to be lost, the ledger waits for every station in service. If a whole commit quorum is lost, it is marked:
give-ups become `unconfirmed`, and if the owner's disk was among them, or no copy is left, it answers 503 to new tasks, unknown ids, lists and the stream's end until an operator accepts the loss.
A replica that returns late compares what its disk shows to be committed with the ledger as it finds it. If anything is missing, it brings its rows in and marks the ledger. So one intact disk is enough, whenever it starts, as long as the plan still puts the ledger on it.
A ledger of three is also marked if it loses two disks before its first start after an upgrade.
A ledger is sealed, and marked so, if it restarts in a generation which the site has outgrown, if all the stations that would hold a larger one have been written off: its members may be on old disks, and nobody is left to say.
That does not hold if a member's disk says that it has worked since those write-offs.

#### Checkpoints
Replicas that have all gone back together can't show that, so the eject stations do (`ledger/checkpoints.py`). A ledger's **checkpoint** is the row, or the drain of its station, that it committed last, and the eject stations that store it are its **keepers**.

| replicas | keepers | a commit | a loss takes the word of |
| --- | --- | --- | --- |
| 1 or 2 | [three eject stations](3101-the-ledger-in-full.md#keepers), and all the others too | waits until half of them have stored it, or the rest have been silent for 1 s | one keeper |
| 3 or more | [three eject stations](3101-the-ledger-in-full.md#keepers) | does not wait, and reaches them within a second, unless their disks are slow | two keepers, or the only one |

Each replica asks the keepers when it starts, and forms no generation from disks alone until most have answered or the rest have been silent for 1 s. A site of one or two stations waits for most of them without a limit.
If the new generation lacks the checkpoint, the ledger says `lost`. So it does if a keeper brings that proof later. Until the loss is accepted, it then also loads nothing, and answers 503 to a read, repeat or change of any old task that has no final outcome.
When any loss is accepted, each old task that has no pickup first ends `unconfirmed`, unless the belt's scanner shows its parcel, or did when the loss was found. Until the acceptance, such a task can't be changed, a give-up makes it `unconfirmed`, and a belt with no scanner loads nothing. A retired station's ledger ends those tasks as soon as it has the loss. The token stays valid, so a parcel that is on its way is still delivered if its row is left. A delivery that only its receipt has brought back has no `picked_up_at`.
A station that running mirrors let in waits for the same answers before it serves. A snapshot that lacks no commit is no loss.

#### Keepers
The mirrors that let a station in may have been written off, and its disk may be too old to know. So a ledger's owner waits for its three keepers (or for all the eject stations, on a site that has fewer):

| when | it waits until |
| --- | --- |
| at every start | half of them have answered, and know of nothing that it lacks |
| in a new volume | most of them have stored that volume |

The two sets overlap, so a station that has forgotten a write-off hears of it. Meanwhile the owner loads nothing, ends no task, and answers 503 with the names of the keepers that it lacks. Its mirrors answer reads, and parcels that are on their way are unloaded.
An operator who [confirms the plan](../docs/runbook.md#confirm-a-plan) stands in for keepers that are silent or can't store. That word ends only the wait that is under way.

The plan says which keepers a ledger *ought* to have (`ledger/keepers.py`): open eject stations on different hosts and in different zones, and otherwise a third of all chutes apart in number. Which it *has*, only its header says.
So the written-off can only hand a station a header that names the keepers which were told of the write-off, whatever plans have come since.
When a plan closes, removes or adds chutes, the sequencer gives the new keepers the checkpoint. Once most have it, one commit names both groups, and the next drops the old. The old keepers need not be running.

#### Restored disks
The keepers may have gone back with the ledger. Two more witnesses cover that.

**The disk.** An induct station's driver notices that its files are a copy (`runtime/drivers/restore_mark.py`). Such a disk keeps its rows, but counts as lost until its replica has installed a generation.
If the other disks may not hold all that was committed, the ledger says `lost`, and behaves as if a checkpoint were missing. That mark is kept apart from the others, so an operator who [dismisses it](../docs/runbook.md#restore-or-move-a-stations-files) takes no other away.
Eject stations' disks and the `.belt` and `.deck` files have no such check. Any number of them may be old, so every start checks them against the ledger or the hardware, or concludes nothing from what they lack.

**A client's stamp.** Each stamp has the highest number that the ledger had committed, with a tag under the station's key (`induct/requests/stamp_witness.py`). A stamp from beyond the ledger proves a loss, as a checkpoint does.
It shows lost tasks and outcomes, but not a lost pickup or redirect alone. It proves nothing after a change of the station's key. The ledger keeps the numbers that it skipped at its last 32 restarts, so a stamp may also come late. Only a ledger that began anew on empty disks may miss one, once it has saved a task and restarted.

### What it costs, and what it can't do

- While three of a ledger's six replicas are out, it saves and loads nothing, and the parcels that robots carry wait at their eject stations. So a wire that
  parts three hosts from three stops every station. While two are out, a station that restarts may have to wait until one is back, replaced or retired.
- A station that starts while two of its three [keepers](3101-the-ledger-in-full.md#keepers) are down answers 503 until one is back, or an operator confirms the plan. A keeper that is merely dead is not replaced: close it in the plan.
- A chute that restarts unloads nothing until a read quorum of all induct stations can be asked about its drain.
- A parcel goes to the reject lane, and ends `unconfirmed`, if its chute crashes with a permit that a mirror listed during a redirect or between two rounds.
- A station whose round trips take over 0.9 s longer than the others' stays outside every generation that can do without it, as if it were dead. One that loses large datagrams has each of its ledgers form a generation every 8 s, and after a power cut it can hold them up for about 20 s.
- A ledger that needs every station in service waits for one that is dead until that is retired, and for one that the plan has added until that has started.
  It can happen if most of its replicas restart before it has moved to where a new plan puts it, or while three of its planned mirrors are dead.
  At the first start after the hosts of a stopped site were changed, one dead station and one empty disk are enough for it.
- On one or two hosts, a station that starts [waits for most of the eject stations](../docs/runbook.md#a-station-waits-after-its-start).
- Snapshots that bring back a whole quorum together with [its old plan files](3104-the-plan-in-full.md#old-disks-with-old-plan-files) can't be told from a power cut at that time.
- A new site takes no task until all its induct stations have started, or all but one if its ledgers have five or six replicas. Half of each station's keepers must have started too, and on one or two hosts most of the eject stations. The same holds for a station that is added,
  counting only the stations of the first plan that had it. Those that are added to a site of up to three also wait for each of its stations, until that is back or retired.
  A site on three or more shared hosts whose induct stations are moved, added to or removed before its first start needs all its stations for that start.
- A robot that a cut-off eject station answers keeps its parcel until the wire heals, its task has ended, or its battery is low. Its trips to ask use charge, so it outlasts a shorter split than if it stood still.
  It can ask only in a berth, which idle robots may fill. If the eject station restarts during such a trip, the ledger may wait only `give_up_s` for the robot.
- A robot with no other chute waits 270 s at a silent eject station, and then uses the reject lane. If the station crashed as it took a parcel, the robot's word is the only evidence of that drop, and it drives from dock to dock to report it, for 22 minutes at most.
  Once the station is back, the ledger allows the robot that trip, and up to 30 minutes to charge first. If it breaks down, the parcel ends `unconfirmed` though the robot knew.
- Retirement is for good.
- A new site says `lost` if a station is written off before any has had a ledger, since its disks look like replaced ones. So do added stations, if all the earlier ones are written off before they have had ledgers.
- A lone station has no mirror. With an empty or old disk it says `lost`, adopts the parcels on its belt and forgets the rest. It carries only those that a scanner shows. After an empty disk or a snapshot, [only its checkpoint or a stamp tells it so](../docs/known-issues.md#what-no-node-can-know).
- On three hosts or more, a disk's count of commits is synced a few seconds late, so damage to the last commits before a power cut passes for an old disk. A count file that has been removed shows nothing. Losses beyond the bound that no surviving replica or keeper witnessed go unnoticed too.

### How it is checked

- The model checker Spin explores four models in full. `tests/induct/ledger.pml` has what is said about one parcel, on three replicas of which two commit. `tests/induct/chutes.pml` has a parcel with two chutes and a redirect, and `tests/induct/evacuation.pml` an owner that goes on loading.
  `tests/induct/generations.pml` has the quorums, lost and old disks, and changes of replicas. It has no plan files, no written-off stations that still run, and no ledger that begins again.
- `tests/ledger/volume_model.py` explores every history of one task through a write-off of stations that still run, with permits, pruning and restored disks.
- `tests/induct/explorer.py` runs the real logic under every placing of a few faults, and `tests/ledger/random_faults.py` under many random ones.
  `tests/ledger/random_changes.py` takes idle ledgers through retirements, growth and one new disk after another.
- The fuzzer rebuilds sites and restores their backups (`fuzz/backup_operator.py`), writes off stations behind a cut (`fuzz/write_off_operator.py`), and evacuates them (`fuzz/evacuation_operator.py`).
- `benchmarks/dead_station.py` measures what a dead station costs at full size.

The models, the explorer and the tests are each shown to catch planted bugs. Journal entries [18](18-checking-generations.md), [19](19-quorums-do-not-shrink.md) and [13](13-exploration.md) have the sizes.

## A task, and its true outcome

[ledger.md](../docs/ledger.md) says how rows are kept safe. This page says what a task is, and what may happen to it on the belt. [Sorting to chutes](../docs/chutes.md) covers redirects and full chutes, and [Cutoffs and priorities](../docs/cutoffs.md) says which parcel goes first.

### Identity

A barcode can be at two stations, and can come to one station again. So a task has three names (`model/task_id.py`):

| name | example | who uses it |
| --- | --- | --- |
| the barcode | `P-7` | people; a read finds the newest task that has it |
| barcode, attempt and station | `P-7#2@3` | the client: repeating it never makes a second task |
| that, and 48 random bits | `P-7#2@3/5f0c2a91d4be` | the ledger, the label, belt, dock, eject station and auction; `uid` in the API |

Nothing that a robot, a belt or an eject station remembers of one task can be taken for another, even if a client
uses the same attempt again after even [its tombstone](3101-the-ledger-in-full.md#pruning) has gone. An attempt that was never saved, and is below the station's newest, gets 409.

### A parcel that no robot fetches

A parcel's wait begins anew only when a robot fetches one that is ahead of it in the line. Time in which the ledger can't commit does not count.

| after this long | what happens |
| --- | --- |
| `give_up_s`, 270 s | The station counts it as `unfetched`, and `skerry status` and the console show a problem. |
| `no_robot_s`, 1 h, with no robot in sight | It is diverted, and ends `no_robot`. |
| `no_robot_s` and `standstill_max_s`, 90 min, of other time | Likewise. That is time in which a capable robot stands at the dock, is being loaded or claims one of its parcels, an emergency stop is reported, or the parcel is held back or passed over. So it covers a belt that is jammed. |

A parcel whose chutes are all full or drained has [a limit of its own](../docs/chutes.md#full-and-drained-chutes).

When the belt refuses a loading, the station scans it again. A parcel that the scan lacks, or that never came onto the belt, is offered to nobody and holds up no other.
It still reads `waiting`. If a scan shows it within `give_up_s`, not counting emergency stops or the time in which the belt can't be read, it is carried as usual, and otherwise it ends `no_robot`.

Against the parcels of other belts, a priority counts as half an hour of waiting at most. So a busy fleet comes within the hour, unless it is over half an hour behind with its work.

### An eject station that is dead

| after this much silence | what happens | whose word counts |
| --- | --- | --- |
| 4 s | Parcels that have another chute are bound for that. The rest stay on their belts, where they can be redirected or cancelled, until it answers. | this station's own |
| `withhold_s`, 60 s | Those on robots are overdue. The head of a [first-in, first-out belt](3106-transfers-and-vehicles-in-full.md#first-in-first-out-belts) ends `eject_down`, since it holds up all behind it. | this station's own |
| `give_up_s` + 8 s, 278 s | They end `eject_down`, and those on robots `unconfirmed`. | only this station's own, from its first task for it. An answer by way of any of its mirrors ends the silence |

A station asks a chute every 4 s while a parcel on its belt is bound for it, and every 10 s while one is on a robot.
Each eject station also has three monitors among the induct stations, which ask it every 20 s. If
it doesn't answer, they tell all the others to ask (`induct/outcomes/eject_monitor.py`). So a death is known before a parcel comes. A parcel for an eject station
that has left the plan is never handed out, and ends `eject_down` unless it is redirected.

An eject station that keeps restarting delays a lost parcel's outcome, since each start needs time to hear who is at
its dock. The time for which it answers is summed over its starts, so the delay ends: with a restart every 20 s, the outcome
came after 281 to 621 s, depending on how much of the time it was down.

### Pruning

Rows go in the order in which they ended, `retention_s` after that. Time in which the station is paused, or cut off from too many mirrors, does not count, nor does a silence of the whole wire after its first 24 s. A ledger that is nine tenths full prunes earlier,
but never an outcome that it has decided within the last minute: it answers 503 instead. A task that stays open holds up nothing,
because it is given a new position in that order.

A pruned task leaves a *tombstone* of 14 bytes: a digest of its barcode, its attempt, its outcome and its chute (`ledger/tombstones.py`). Any request about it then gets [410](3111-the-apis-corners.md#tasks-that-ended-long-ago).
A row goes only once its tombstone is committed, so every read quorum has one or the other.
