# 427. The fine print of the stations

These sections left the manual when [it was rewritten](425-a-shorter-manual.md). They hold rules, reasons and rare corners that a user doesn't need, as they stood shortly before version 0.3.0. Nobody keeps them up to date.

## Changing chutes

A row's **route** is the client's list of chutes, which only a redirect changes. Its **heading** is the one of them that the parcel is bound for. Any replica may change the heading, since no permit depends on it.

Each permit names its chute. A chute **releases** a permit by saying that it has not used it and never will, and it is a **holder** until it has released all of its own (`model/permits.py`).

> A permit is granted only on a committed value that lists it, whose route has that chute, and in which no other chute is a holder.

Committed values form a chain, so at most one chute can unload the parcel, whatever its carrier or its label says. Its receipt writes that chute into the outcome.
A dead chute is therefore passed over unless it is a holder. If it is, the carrier is sent back to it.

A redirect of a carried parcel takes two commits. The sequencer has the holders release their permits, and *proposes* the new route, which stops all permits. Once a value with the proposal and no holder is committed, any replica makes it the route. Clients are shown only the route.

A row has room for the permits of four incarnations. Once it lists two and has no holder, the same two commits empty the list: one closes that *round* of permits, and one opens the next.

A chute tells every induct station when it fills or is drained, and every 5 s while that lasts. No promise rests on that news, since the chute itself refuses to unload.
A drain is saved by a quorum of all induct stations, as a robot's is. A chute's disk may be old, so after each start it has a read quorum of them asked about its drain, and unloads nothing until then.

## The evidence for each answer

No answer goes back on one that a client has had, at the owner or at a mirror. Each shows only committed values, and all that were committed when its request came.
One function holds every answer back until it has that evidence (`induct/roles/quorum_read.py`). After `answer_s` without it, the answer is 503.

| answer | evidence |
| --- | --- |
| the 201 to the request that saved the task | its own commit |
| a final outcome in the sequencer's stream | none: nothing can follow it |
| a mirror's stream | as for a list. Its cursor stops at the number up to which the sequencer has said that all are committed, and later outcomes come *early*, without one (`ledger/mirrored_outcomes.py`) |
| the final outcome of an attempt that the request names (for a read without `uid`, if all earlier attempts have one too) | a read quorum shows that it has not been pruned. One that is asked for by its `uid`, or is under a day old, can be no other task's, and does without: at once at its station, and after 1 s at a mirror |
| a 410 at a mirror | as for a list, since it names the next attempt |
| any other answer about one task: a read, a repeat, a change, a 404, 409 or 429 | a read quorum sends the task's row, and what they hold of it is committed |
| a 429, and a 404 or 422 that a late copy could undo | that, and the refusal is committed |
| a list, `earlier`, and the stream's word that there are no more outcomes | *read repair*: the replica compares digests of all its rows with a read quorum's, and what differs is fetched and committed (`ledger/read_repair.py`) |

So a split into three and three, which leaves a read quorum on each side, gives 503 on the side that holds a change that it can't commit.
If a delivery lacks one of its times, the replicas first vote on which to show, so that those never change (`model/delivery_times.py`).

The sequencer sends its mirrors the header every 5 s. By this *heartbeat* an idle station notices within 7 s that it has no quorum, and says so at `/readyz`. It also probes its own disk every second.

## Witnesses

Founding, recovery and catching up all go by one rule (`ledger/witnesses.py`):

> A **witness** is a node that has answered since it last started, and that would know if the ledger had gone further. Silence is no evidence.
> An empty disk is evidence only while the failure bound counts it among the two that a ledger may have lost, which is if the plan has put that ledger on it ever since the generation was formed.

| to conclude that | it takes |
| --- | --- |
| a mirror is in step | Its acknowledgement in this generation, and its echo of every drain and retirement. |
| a ledger never existed | Every induct station in service. One may be silent only if those that have been in the plan as long as the owner are enough for five replicas. Those that were added later can't vouch for the time before they came. |
| a station that restarts has the drains and retirements | A commit quorum of its own ledger, before it serves. Before it loads a parcel, a read quorum of all induct stations: all of up to three, three of four, four of five or six, and 21 of 40. |
| a generation is the latest | A quorum for a restart, or else every station in service. |
| a site on one or two hosts has not grown | More than half of its eject stations, at every start. |

A station that lacks the evidence answers 503, however long that takes, and names those that it waits for.

## Quorums never shrink

A retired or removed station does not vote, but it counts towards its generation's size until a later generation has dropped it.

Sometimes the replicas that answer can't be sure that their generation is the latest, because those that knew of a later one may be gone or on old disks.
**Then every induct station in service has to take part** (`ledger/quorum.py`), since any of them may know better. Unless enough replicas have kept running, this is so in three cases:

- Too few replicas are left for a restart, because the others are retired, known to have lost their disks, or no witnesses.
- The generation has three replicas or fewer, and the site has since grown, so that its ledgers bear more lost disks than this generation does.
- No ledger, as the plan now places it, has a commit quorum among the replicas that answer.

The last two matter because the promises limit lost disks only within each ledger as it is now.

So a station on an old disk answers 503, finds the later generation once a station that knows it is up, and catches up with no operator.

A commit quorum of the old generation still has to install the next. If too few are left for that, the ledger waits until an operator has
**written off** the missing members with `skerry retire --accept-loss`. The next generation then consists of those who are left, in a new volume. That too takes every station in service,
so a disk that is restored later can't use the acceptance a second time.

## Retirement

The station that is asked (`induct/membership/station_retirement.py`) pings the retiree for 1.5 s, and meanwhile asks all the others for the latest generation of every ledger.
It refuses with 409 if:

- the retiree answers;
- a ledger that names the retiree has no commit quorum among those that answered; or
- the silent replicas of any ledger could commit, because they may have moved that ledger to the retiree.

While any other station in service is silent, it gives the same reason with 503, since that one may hold the grant of an earlier request.
`accept_loss` overrules the last two. The refusal, and `GET /v1/nodes/NAME/retire`, name the ledgers that this would seal.

The answer is 200 once a second station has the retirement on its disk. With `accept_loss`, one disk is enough if no neighbour in the ring answers at all.

## Stations that were written off, and return

A station keeps its rows as a **closed copy** when it leaves a volume or learns that it is retired, and offers them to the ledger's sequencer (`induct/membership/take_back.py`).

A copy only fills in a task that the ledger lacks, or an outcome in place of none or `unconfirmed`, and only if that is known to be committed. Nothing comes back open, and every outcome comes in the stream with a new cursor.
A ledger with no replica left begins again, sealed, when the first copy is offered. `skerry export` prints a disk for a person.

An owner that loses its disk behind the cut knows of no write-off, and may work on in the old volume. When it returns, it serves only once its ledger has taken its copy, and then says `lost`.

## More lost disks than the promises cover

A retired station counts as a lost disk until it has been replaced. Replicas tell each other how far their disks have come, so most losses are noticed.
If three are known to be lost, the ledger waits for every station in service. If a whole commit quorum is lost, it is marked:
give-ups become `unconfirmed`, and if the owner's disk was among them, or no copy is left, it answers 503 to new tasks, unknown ids, lists and the stream's end until an operator accepts the loss.
A ledger is sealed, and marked so, if it restarts in a generation which the site has outgrown, if all the stations that would hold a larger one have been written off: its members may be on old disks, and nobody is left to say.
That does not hold if a member's disk says that it has worked since those write-offs.

## What the ledger can't do

- While three of a ledger's six replicas are out, it saves nothing, and its parcels are handed out but wait at their eject stations. So a wire that
  parts three hosts from three stops every station. While two are out, a station that restarts may have to wait until one is back, replaced or retired.
- A chute that restarts unloads nothing until a read quorum of all induct stations can be asked about its drain.
- A parcel goes to the reject lane, and ends `unconfirmed`, if its chute crashes with a permit that a mirror listed during a redirect or between two rounds, or restarts twice with a permit after another chute has had one.
- A station whose round trips take over 0.9 s longer than the others' stays outside every generation that can do without it, as if it were dead. One that loses large datagrams has each of its ledgers form a generation every 8 s, and after a power cut it can hold them up for about 20 s.
- A ledger that needs every station in service waits for one that is dead until that is retired, and for one that the plan has added until that has started.
  It can happen if most of its replicas restart before it has moved to where a new plan puts it, or while three of its planned mirrors are dead.
  At the first start after the hosts of a stopped site were changed, one dead station and one empty disk are enough for it.
- On one or two hosts, a station that starts waits for most of the eject stations.
- Backups that bring back a whole quorum together with its old plan files can't be told from a power cut at that time.
- A new site takes no task until all its induct stations have started, or all but one if its ledgers have five or six replicas. On one or two hosts, most of the eject stations must have started too. The same holds for a station that is added,
  counting only the stations of the first plan that had it. Those that are added to a site of up to three also wait for each of its stations, until that is back or retired.
  A site on three or more shared hosts whose induct stations are moved, added to or removed before its first start needs all its stations for that start.
- A robot that a cut-off eject station answers keeps its parcel until the wire heals, its task has ended, or its battery is low. Its trips to ask use charge, so it outlasts a shorter split than if it stood still.
  It can ask only in a berth, which idle robots may fill. If the eject station restarts during such a trip, the ledger may wait only `give_up_s` for the robot.
- A robot with no other chute waits 270 s at a silent eject station, and then uses the reject lane. If the station crashed as it took a parcel, the robot's word is the only evidence of that drop, and it drives from dock to dock to report it, for 22 minutes at most.
  If it breaks down or has to charge first, the parcel ends `unconfirmed` though the robot knew. The checker counts that as a broken promise.
- Retirement is for good.
- A lone station has no mirror. With an empty disk it adopts the parcels on its belt and forgets the rest, and with an old one it can't tell.
- On three hosts or more, a disk's count of commits is synced a few seconds late, so damage to the last commits before a power cut passes for an old disk. A count file that has been removed shows nothing. Losses beyond the bound that no surviving replica witnessed go unnoticed too.

## Old disks with old plan files

A node whose `site.plan` is missing or damaged logs `plan_file_unusable`, and runs on the plan on its disk if it has one. That file then counts as an old one, in what follows.
An induct station of a site on one or two hosts exits with 2 instead, since the file may be all that knew of a newer plan. Copy the newest `site.plan` to it.

**Give a restored station or a spare the newest `site.plan`.** An old disk gives no wrong answer if its plan file is the newest, or if a station that it needs for a quorum has a newer plan
(ledger.md). A site that has grown from one or two hosts needs more, since *all* of its first induct stations may come back
with their old plan files. They then see what they would have seen after a power cut before the growth. So the eject stations are their witnesses:

1. **On one or two hosts, an induct station starts only once more than half of its plan's eject stations have answered.** There is no time-out. One that has a newer plan gives it that instead.
   It also listens for 0.75 s, in which any other station that has missed it can do the same.
   An eject station on a new disk may have forgotten a newer plan. So it is a witness only once an induct station has *vouched* for its plan, which it asks for four times a second.
   The witnesses among those that answer must be more than half of the eject stations of this plan, or of any earlier one. So eject stations that have just been added hold up no start.
   A station vouches if it has recovered its ledger, or if no station has ever heard of that ledger, as on a new site. Until then that eject station is no witness of the API tokens either.
2. **A ledger leaves one or two hosts only once half of the eject stations have the new plan.** That holds for the eject stations of each earlier plan, less those that have been removed, and for any ledger whose replicas share a host.
   Until then the ledger stays where it is, and sees its tasks to their end. If the site has outgrown it, it saves no new task: those get 503, and `skerry status` exits with 1 and names the eject stations to start. One that is gone for good has to be removed from the plan.

So some eject station always tells a restored station of the growth. Where too few can be started, an operator can confirm the plan in their place.

That leaves these cases, in which a restored station gives wrong answers:

- More than half of the old plan's eject stations have gone back to that plan too, or never left it, and no station with the newer plan reaches it as it starts. That takes old plan files *and* old disks for at least one of them, or empty ones that an induct station with that plan has vouched for, or stations that were removed while off and have been switched on again.
  Clients get those answers only if the site grew with `--accept old-tokens`, or before version 0.3.0 and has not changed its tokens since. Otherwise they get 401.
- An operator confirms a plan that is not the newest.

The wrong answers end when the newer plan reaches the station, which then restarts. The true ledger outranks the restored one, so the tasks that were saved meanwhile are lost, and no others.

## Transfers

A *transfer* is a loading or an unloading. The station and the vehicle agree on each by signals over the dock link, and `src/skerry/transfer/` has both ends.
The test bed runs the same code, on emulated hardware. No station waits for a vehicle's answer: it goes on with its other work.

Hardware keeps no promise across a crash, so Skerry has two files for that. An induct station's `.belt` file lists the parcels that were admitted and have not left.
A robot's `.deck` file has its parcel's label, and is written before each lift starts. A sensor, where there is one, overrules a file or a vehicle's word:

| with | what changes |
| --- | --- |
| a belt's scanner | Only a parcel that it sees is offered. |
| a sensor at a belt or a chute | A transfer counts once it has seen the parcel pass, even if the vehicle has fallen silent. A drop that it has not seen ends `unconfirmed`, unless the eject station has stopped or been cut off meanwhile: then the robot's word counts. A pick that it has not seen counts once its carrier comes to the chute. |
| a belt that sees its parcel wait | A robot that was killed as it was told to pick still picks. If it stays away for `give_up_s`, or picks nothing, the parcel is diverted, and ends `no_robot`. |
| a vehicle's load sensor | A lift counts only once it agrees. After a restart the robot can tell whether a lift was made. |
| a scanner on the deck | A parcel is still delivered after the `.deck` file has been lost. |

The rest of this section describes stations with no sensor.

A task reads `picked_up` or `delivered` only once the lift has finished. Until then the
transfer is *in doubt*: a loading reads `waiting`, and a cancel gets 409 once the loading can no longer be called off. Either side may stop at any moment.

At the station:

- A loading starts only when the ledger has committed its carrier. So a station whose ledger can't commit loads nothing, and a `.belt` file that comes back old, empty or damaged gives no second pickup.
  At its start a station also asks all vehicles whether they have picked a parcel that its file lists, since a ledger with no mirror may be old too. Such a task ends `unconfirmed`, unless the parcel reaches its chute.
- Until the vehicle has been told to lift, the station can *call the loading off*, and give the parcel to any robot. It does so if the commit takes over 3 s, the robot is drained, or the vehicle doesn't confirm within 1 s of the commit.
  Those times grow after a call-off, but a dock link's round trip has to take under 2 s. `skerry status` names one that takes over 1 s.
- A transfer that has been ordered stays with its vehicle, which comes back for it if need be. The station can't check a vehicle's "not moved", so the parcel is never given to another robot, and can't be cancelled.
  A drained robot does not come back for a loading, which then ends `unconfirmed` after `give_up_s`.
- The belt refuses a task that was among its last 4,096 handovers or diversions. A label holds the task's id, of which the barcode is the first part.

When a lift goes wrong:

- A lift that fails is tried again. After 60 s the vehicle gives it up, logs `lift_given_up`, and leaves its berth.
  It takes no parcel until its robot is restarted. With a load sensor it then does that lift, if the station still orders it. Without one it goes to a reject lane first.
- A vehicle with `load_sensor` that says nothing of its load for 60 s of a drop visits a reject lane and works on. The task ends `unconfirmed`.
- A lift is ordered again only if it is known to have moved nothing.
- A robot that can't write its `.deck` file leaves its berth until it can.
- A pick at a station that a new plan removes is cancelled, and whatever is aboard goes to a reject lane. A `bench` vehicle finishes it.

After a robot's restart:

- The vehicle has to bear out its `.deck` file, by its last lift (whose id ends every `orderId`), its `loads` and its position. With `unique_load_ids`, its `loadId` will do.
  If it doesn't, the robot logs `deck_not_true`, and takes whatever is aboard to a reject lane before it is loaded again. A task whose transfer that leaves in doubt ends `unconfirmed`.
- A vehicle forgets its `orderId` when it is switched off. So without such a `loadId`, it rejects its parcel after every power cut. Unless its load sensor has proved itself or `load_sensor` is set, it visits a reject lane even when it is empty or new.
- A vehicle with no load sensor makes no pick that it agreed to before the restart: its file may be old, and the pick already made. If it had been told to lift, that task ends `unconfirmed`.
- A `bench` vehicle believes a file of any age. So it never gives up at a silent chute by itself: it asks an induct station, and rejects the parcel only if its task has ended.

What no driver can know without a sensor:

| what happens | what follows |
| --- | --- |
| The vehicle has not said that it moved the parcel within `give_up_s`: it is gone, has lost its record, or can't lift. For a revoked robot's loading, within 15 s. | The task ends `unconfirmed`, which a later delivery corrects. The parcel may still be on the belt. |
| A parcel is taken off the belt by hand, or falls off a vehicle that doesn't report `loads`. | It goes unnoticed, unless the pick fails. |
| A parcel is taken off a vehicle by hand at the chute, while its drop is under way or keeps failing. | It counts as dropped. Put it down that chute, or move the vehicle off that cell first. The task then ends `unconfirmed`. |
| A site's only induct station in service gets both its files back from a backup. | A later loading is ordered again, unless its vehicle runs and still has it among its last 64 transfers, and the station's key is the same. |

## The bounds of tables

| node | table | bound | at the bound |
| --- | --- | --- | --- |
| robot, induct | each table of the auction | one record for each slot of a belt, and of the next 32 belts that a plan may add; one advert for each radio, and 512 for recent changes [1,792] | a slot is reused; an intent ends a minute after its robot was due |
| | the leases of bids ahead | three bits for each robot | forgotten after 9 s |
| | an induct station's note of robots' charges | one for each robot | forgotten after 10 minutes |
| | frames heard, against replay | what the air can carry in 1 s, twice [9,868 each] | forgotten, being stale by then |
| | status reports to relay | the last of 256 robots, each for 40 s | the oldest is forgotten |
| all | a channel's peers | 16 at a robot; 256 at an eject station's dock, 1,024 at an induct station's; every station on the wire | one more challenge |
| | time stamps held for an echo; measured round trips | one for each induct station; 10 | the least recent is forgotten |
| | a channel's messages kept for a challenge | 64 | the sender's own retry |
| | plans and ballots that are being fetched | 4,096 pieces of 1 kB, twice at an induct station | a download with no true seal is forgotten, the one that has waited longest; if there is none, that of the lowest version |
| station | datagrams that wait for a host that is switched off | the kernel's `unres_qlen_bytes` for each host, 208 kB by default | the kernel drops the oldest; other hosts lose nothing |
| all | datagrams that came to the second socket, by which a node sends past those | 512 | the oldest is dropped |
| robot | drops whose receipts are not committed; rejects | 4; 1 | the oldest is forgotten |
| | a solid robot's sightings; its manoeuvres; its trail | the cells seen taken in the last 30 s; 5; the cells within 6 m | forgotten; the top one is replaced; forgotten |
| | chutes that a carrier has found silent | 8, each for 2 minutes | the oldest is forgotten |
| | the deck's memory of holds | 64 used and 64 unused | the oldest of its kind is forgotten |
| | distance fields, on a site | one for each induct station, and 4 | worked out again |
| induct | tasks on the belt or being saved | `queue` | 429; 503 while the last places are still being saved |
| | rows of each of its six or so ledgers, their outcomes, what a mirror is owed, parcels on their way | the open tasks, and those that ended within `retention_s`, 1 h; never more than `rows_max`, 20,000. A retired station's ledger that has lost tasks keeps all its rows | the oldest outcomes go early, but none that it decided in the last minute; then 503 |
| | tombstones of each of those ledgers | those of its last 262,144 tasks, on 5,463 rows | the oldest 48 go; a repeat of one of those is refused only if it says how old it is |
| | messages and answers that wait for one sync | 8,192 | further ones are lost, and asked for again |
| | rows yet to be deleted from a failing disk | 4,096 more than the ledger has | it takes no copies until the disk works |
| | requests waiting for an answer | 512, each for `answer_s`, 2 s; at most 256 of them other nodes' | 503; the node asks again |
| | barcodes and nodes noted against late copies | 512 buckets | two that share a bucket can cost each other a 412 |
| | barcodes that got 429, 404 or 422 | the last 4,096, and all of the last ten minutes up to 65,536, on at most 1,025 rows of the ledger | the oldest is forgotten; until it is ten minutes old, every bare write gets 428 |
| | questions to other replicas | 1,024 a ledger | the oldest is forgotten |
| | digests of a ledger's rows, for read repair | one set and one round a ledger | requests share them |
| | notes of where a ledger went; stations that owe an answer | one for each induct station | |
| | votes in a row on the times of its delivery | two rounds, of at most four | older rounds are dropped |
| | unload permits in a row | 4 incarnations | released ones are forgotten; otherwise giving up is `unconfirmed` |
| | closed copies of a ledger | one for each write-off that it has been through here, and one at a retired station | they stay on the disk for `skerry export` |
| | closed copies that a sequencer has fetched | one for each station that offers one | dropped 5 s after the last offer |
| | eject stations' accounts of permits | those that came within 1.5 s, one a row | |
| | answers about ledgers, for a retirement | one for each station and ledger | |
| | which nodes are drained or retired, with 120 bytes of reason; when to call each robot; robots that have contradicted that; eject stations watched, or not yet heard under this plan | one a node | |
| | robots, eject stations and their chutes as last heard; deliveries by chute | one a node of the plan | |
| | deliveries by destination | 1,024 destinations | further ones are counted together |
| | the belt's memory of handovers, and of diversions | 4,096 each | the oldest is forgotten |
| | waits that are kept over a restart | one for each task that was open at its start | |
| | loadings in doubt | they count towards `queue`, each for `give_up_s` | `unconfirmed` |
| induct, eject | robots at a dock | those heard in the last 1.6 s; 4,096 at an eject station, which also keeps one label for each of those heard in the last 4.5 s, and for up to 30 min for those that are away to ask about their task | told to hold |
| eject | unloadings in doubt | 256 | the oldest of which its ledger knows, or whose robot is revoked, is forgotten; with none, no more unloading |
| | its receipt store | the parcels of the last 15 min, and notes on undecided ones for an hour more; never more than 4,096, 4,096 uncommitted receipts, and 4 reports of drops for each robot of the plan | the oldest go early; no more unloading; the report is only passed on |

**A restart begins the retention anew** for what is on the disk, since a station has no clock that it could trust across one. So a station
that restarts once holds up to twice as much for a while, and one that restarts every half hour prunes only at `rows_max`.

## Waits

Each wait has a bound that no message renews, or a reason why it must end. The figures are the shipped settings. A station's times count only while it runs and, but for a trip
and a loading, while its ledger can commit, since a split of the wire costs time. They begin anew when it restarts. But for the tasks that it then finds open, it keeps
the first row's wait, and that of the row on restarts, on its disk. A run of under 5 s adds nothing to them, and a lost disk begins them anew.

### Those that keep a task open

| the task waits for | renewed by | bound | then |
| --- | --- | --- | --- |
| a robot to fetch its parcel | a pickup of a parcel ahead of it, of which there are only so many | `no_robot_s`, 1 h, or 90 min of time with a robot in sight, an emergency stop, or the parcel held back or passed over; 150 min of both together | `no_robot` |
| a scan to show its parcel | a scan that shows it | `give_up_s`, 270 s, without emergency stops; the row above runs on meanwhile | `no_robot` |
| a loading's result | the belt's word that nothing has moved, until the first row's bound | `give_up_s`, and up to `standstill_max_s`, 30 min, while the vehicle says that it will come or the station hears no other; 15 s if it is revoked | `unconfirmed` |
| its carrier to arrive | a failure of the ledger, until the carrier has been missed for twice `give_up_s`; a plan that closes an aisle, after which the trip counts from the farthest cell | the trip and `grace_s`, or `give_up_s`; and up to 30 min of emergency stops | the token is voided |
| its carrier, which may be in the line at the chute | an emergency stop, within those 30 min | a minute, a turn for each robot, and up to a minute for each while a lift is late; 30 min at most | likewise |
| its carrier, while its chute is full or drained | a change of chute, 32 times at most | `chute_full_s`; 30 min more if that station keeps restarting | `chute_full`; or the wait counts again |
| its carrier, which waits at the chute or is away to ask | nothing | `standstill_max_s` | it counts as absent |
| an eject station that keeps restarting | nothing | 23 s of its answers, summed | the token is voided |
| the carrier's word, after a permit that may have been used | nothing | a trip there and back, `overdue_s` and the emergency stops | `unconfirmed` |
| a silent eject station | any message of that station | `give_up_s` and 8 s; with failures of the ledger, 30 min more; at a lone station that hears nobody, `no_robot_s` more | `eject_down` or `unconfirmed` |
| an eject station that speaks, to answer about a late parcel | such an answer | twice `give_up_s` | `unconfirmed` |
| the five rows above, and whatever renews them | nothing, once the 30 min at the chute are over | 104 min in which the carrier is missed | `unconfirmed` |
| anything off the belt, while its induct station keeps restarting | nothing | 104 min from the first restart, and the longest trip with its grace | the token is voided; `unconfirmed` if `give_up_s` more settle nothing |
| its ledger to commit, or its dead induct station | | none: no outcome can be written. The station shows as a problem | an operator mends it, or retires it |

### The others

| node | waits for | bound, or why it ends | then |
| --- | --- | --- | --- |
| induct | a commit or a read quorum, for a client | `answer_s`, 2 s | 503 |
| | its own logic, to begin any answer: the answer may wait for a sync, or the station be restarting for a plan | `answer_s` and 1 s, from the last part of the request that it has asked for; with no valid token, from its last answer to another such request, if that is later | the server's thread answers 503 |
| | a commit or a read quorum for another node, or a belt's or chute's account | 2.5 s | that node asks again |
| | a client to come back for its 201 | 5 s | the task counts towards a full belt |
| | the belt to take a loading | 5 s | it scans the belt, and makes another award |
| | a held loading's carrier to be committed | 3 s, doubled with each call-off of that parcel, up to 192 s; after a restart, until the ledger commits | the loading is called off |
| | a good moment to withhold or release parcels | 120 s; to withhold, without an emergency stop | it does so anyway. What is released in a stop is listed once a robot can drive |
| | a mirror, after its own pause | 2 s after a pause of under 30 s; otherwise until one answers, since it may have been retired | 503 meanwhile |
| | a silent mirror | `replace_after_s`, 20 s | the mirror is replaced, if a quorum is left |
| | another replica's change of generation | 1 to 8 s | it proposes one itself |
| | enough replicas, or eject stations' word on the plan, at its start | none: going on could lose a task. Its status names them | an operator starts or retires them |
| eject | a robot that has spoken | 1.6 s; 30 min if it has given notice of a trip | it counts as gone |
| | an unload permit, or a chute that refuses | it ends when the robot leaves; it holds up other robots for 0.3 s | |
| | an unloading's result | its task ends by the table above, and the robot is held for 15 min at most | the robot gets no more answers |
| | a receipt to be committed | it ends when the ledger commits; it repeats it every 5 s | |
| robot | an induct station to answer or to open | 3 s | its bidder goes elsewhere |
| | a parcel, in a berth or in its line | none is needed: it is idle | |
| | a silent eject station | `eject_patience_s`, 270 s, or 405 s if that has answered; less on a low battery | the reject lane; a `bench` robot first asks for a final outcome |
| | an eject station that holds it | 405 s at a time. It ends because its task does, or its battery is low | it goes to ask about its task |
| | an answer to that | the drive and 20 s, or 100 s where there may be a line | it goes back |
| | the berth at a chute | each robot ahead has 5 s, or what its lift or a silent station takes; a dead one is pushed clear | |
| | its receipt to be stored | `eject_patience_s` | it takes its report to other stations |
| | that report to be acknowledged | five times `eject_patience_s` | it works again, and repeats the report at each dock |
| | the end of its drain | 45 s at each station that doesn't answer; the drain itself is the operator's | it parks near the next |
| | a call, while it is parked in an area | 5 min, and 10 min more for the way there | it asks at a dock |
| | a charger | until the holder has charged. A silent holder's charger is advertised as unusable | it takes another; with no other, a person has to clear it, and tasks end `no_robot` |
| drivers | a vehicle's `Held`; a station's `Go` | 2 s for each of two round trips; 3 s, which only a fresh `Go` renews, until that task has ended | no transfer; the vehicle drives on |
| | a lift | `handling_s` and 60 s, without emergency stops | it is given up, and the robot works no more until it is restarted |
| | a VDA 5050 vehicle's state; its taking an order | 3 s after a request, or 35 s; 1 s, doubling | it counts as halted; the order is sent up to 20 times |
| | a VDA 5050 vehicle to make headway, except towards a charger | 120 s | it counts as halted until it moves |
| | a vehicle that is halted, off the map or never arrives | none: only a person can free it. Its task ends by the table above | |
| | a charger to give current | 30 s | it counts as taken |
| | the broker, a name lookup, the radio's interface, a full disk | none: each is tried again within seconds, and the node runs meanwhile | |
| | a transfer, after SIGTERM or for a new plan | 3 s | the process or the incarnation ends |

## HTTP

An induct station's API, the console, the dashboard and the test bed's control endpoint share these (`http_server/`). No other node listens on TCP.

| what | bound | at the bound |
| --- | --- | --- |
| connections, from the accept and so before any TLS handshake | 512, and 16 that are being accepted; fewer if those would leave the process under 32 descriptors | one that has shown no token gets 503: the oldest of the host that has the most, or else the newcomer |
| of those, in their TLS handshake | 128 | the oldest of the host that has the most is dropped |
| a request's head | 16 kB, in 100 fields | 431 |
| its body | 4 kB at a station, but for a batch of up to 100 tasks; 32 kB anywhere, with the chunks' sizes, extensions and trailers | 413 |
| requests sent ahead of their answers | 32, in 32 kB | dropped |
| requests that wait for the station's thread | one for each connection, and only one with no valid token | one that gets its 503, or whose connection ends, is forgotten |
| the time to send a request; the first one's includes the handshake | 10 s | dropped |
| the time without a request, without reading an answer or, on Linux, without acknowledging one | 75 s | dropped |
| connections with no token whose answers are not being read | 32 | the one that has waited longest is dropped |
| the kernel's buffers | 128 kB for each connection and direction | the sender waits |

A closed connection ends every request on it. Without TLS a client may close its half after a request, which looks the same: so a lone request whose answer has not begun
has 10 s more, and ends at once if its answer is a stream. A station needs about 550 descriptors. At these bounds its connections hold up to 64 MB, or 96 MB with TLS,
which is free for other use when they have gone. It takes requests without a valid token one at a time, between its other work.
