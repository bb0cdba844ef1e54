# 3102. Every bound

This entry has the limit of each table that a node holds, and of each wait. It is the text of the manual at a32d9c24, which [was shortened](../docs/3100-a-manual-by-the-readers-job.md), and it is not kept up to date.

## Bounds
Everything that a node holds has a limit that follows from the floor, the queue, or the rate of tasks times the retention.
[benchmarks/soak.py](../benchmarks/soak.py) holds a run to this page. Figures in brackets are Hallbrook's: 600 robots, 40 induct stations
with a `queue` of 16, and 300 eject stations.

### Tables

| node | table | bound | at the bound |
| --- | --- | --- | --- |
| robot, induct | each table of the auction | one record for each slot of a belt, and of the next 32 belts that a plan may add; one advert for each radio, and 512 for recent changes [1,792] | a slot is reused; an intent ends a minute after its robot was due |
| | the leases of bids ahead | three bits for each robot | forgotten after 9 s |
| | an induct station's note of robots' charges | one for each robot | forgotten after 10 minutes |
| | frames heard, against replay | what the air can carry in 1 s, twice [9,868 each] | forgotten, being stale by then |
| | records on their way to [the root of the waves](3105-the-auction-in-full.md#waves) | 256 that wait for a neighbour, the last 32 that were passed on, 256 at the root, and a node's own until two waves have missed them | they are flooded; the oldest is forgotten; the wave leaves early; they are flooded |
| | [orders](../docs/fleet-control.md) | one for the fleet, and one for each robot and place of the plan | |
| | status reports to relay | the last of 256 robots, each for 40 s | the oldest is forgotten |
| all | a channel's peers | 16 at a robot; 256 at an eject station's dock, 1,024 at an induct station's; every station on the wire | one more challenge |
| | time stamps held for an echo; measured round trips | one for each induct station; 10 | the least recent is forgotten |
| | a channel's messages kept for a challenge | 64 | the sender's own retry |
| | plans and ballots that are being fetched | 4,096 pieces of 1 kB, three times at an induct station, which also keeps one rival plan and 64 digests | a download with no true seal is forgotten, the one that has waited longest; if there is none, that of the lowest version |
| | frames about plans that a robot hears while its disk syncs | 4,096 | the oldest is forgotten |
| station | datagrams that wait for a host that is switched off | the kernel's `unres_qlen_bytes` for each host, 208 kB by default | the kernel drops the oldest; other hosts lose nothing |
| all | datagrams that came to the second socket, by which a node sends past those | 512 | the oldest is dropped |
| robot | drops whose receipts are not committed; rejects | 8; one for each load position | the oldest is forgotten |
| | a solid robot's sightings; its manoeuvres; its trail; its obstacles | the cells seen taken in the last 30 s; 5; the cells within 6 m; the cells that blocked it in the last 300 s | forgotten; the top one is replaced; forgotten; forgotten |
| | chutes that a carrier has found silent | 8, each for 2 minutes | the oldest is forgotten |
| | the deck's memory of holds | 64 used and 64 unused | the oldest of its kind is forgotten |
| | distance fields, on a site | one for each induct station, and 4 | worked out again |
| induct | tasks on the belt, being saved or being lifted | `queue` | 429. If the last places are still being saved, a request waits to see whether the belt is full, and gets 503 if that takes too long |
| | rows of each of its six or so ledgers, their outcomes, what a mirror is owed, parcels on their way | the open tasks, and those that ended within `retention_s`, 1 h; never more than `rows_max`, 20,000. A retired station's ledger that has lost tasks keeps all its rows | the oldest outcomes go early, but none that it decided in the last minute; then 503 |
| | [tombstones](3101-the-ledger-in-full.md#pruning) of each of those ledgers | those of its last 262,144 tasks, on 5,463 rows | the oldest 48 go; a repeat of one of those is refused only if it says how old it is |
| | pruned `unconfirmed` tasks of a sealed ledger, which the written-off may yet correct | 4,096 | a further one is corrected only to `delivered` |
| | messages and answers that wait for one sync | 8,192 | further ones are lost, and asked for again |
| | rows yet to be deleted from a failing disk | 4,096 more than the ledger has | it takes no copies until the disk works |
| | requests waiting for an answer | 512, each for `answer_s`, 2 s; at most 256 of them other nodes' | 503; the node asks again |
| | barcodes and nodes noted against late copies | 16,384 | the oldest is forgotten, and a write with an older stamp gets 412 |
| | batches in progress | 3; others wait for half a second | 503, and nothing is done |
| | barcodes whose newest attempt was changed or cancelled without being named | 4,096 | the oldest is forgotten |
| | barcodes that got 429, 404 or 422 | the last 4,096, and all of the last ten minutes up to 65,536, on at most 1,025 rows of the ledger | the oldest is forgotten; until it is ten minutes old, every bare write gets 428 |
| | barcodes about which a write was answered lately | 4,096 | the oldest is forgotten; until it is half an hour old, a bare submission of any barcode's next attempt gets 428 |
| | questions to other replicas | 1,024 a ledger | the oldest is forgotten |
| | digests of a ledger's rows, for read repair | one set and one round a ledger | requests share them |
| | notes of where a ledger went; stations that owe an answer | one for each induct station | |
| | votes in a row on the times of its delivery | two rounds, of at most four | older rounds are dropped |
| | unload permits in a row | 4 incarnations | released ones are forgotten; otherwise giving up is `unconfirmed` |
| | closed copies of a ledger | one for each write-off that it has been through here, and one at a retired station | they stay on the disk for `skerry export` |
| | closed copies that a sequencer has fetched | one for each station that offers one | dropped 5 s after the last offer |
| | eject stations' accounts of permits | those that came within 1.5 s, one a row | |
| | the releases of permits that a replica has heard | one for each chute and task that can still be delivered, with 16 incarnations | the oldest incarnation is forgotten |
| | answers about ledgers, for a retirement | one for each station and ledger | |
| | which nodes are drained or retired; robots that have contradicted that; eject stations watched, or not yet heard under this plan | one a node | |
| | robots, eject stations and their chutes as last heard; deliveries by chute | one a node of the plan | |
| | deliveries by destination | 1,024 destinations | further ones are counted together |
| | the belt's memory of handovers, and of diversions | 4,096 each | the oldest is forgotten |
| | the parcels of a trip | each robot's latest trip, and each that has an open task | |
| | robots whose picks it has given up | the plan's robots | |
| | waits that are kept over a restart | one for each task that was open at its start | |
| | loadings in doubt | they count towards `queue`, each for `give_up_s` | `unconfirmed` |
| induct, eject | robots at a dock | those heard in the last 1.6 s; 4,096 at an eject station, which also keeps one label for each of those heard in the last 4.5 s, and for up to 30 min for those that are away to ask about their task | told to hold |
| eject | checkpoints | one for each induct station that the site has had | |
| robot, with scanners | neighbours' beacons; roll calls that wait; stations' answers | those of the last 3 s; 64; 32 | forgotten; the station asks again |
| robot, with scanners | speed limits that its pilot has worked out; cells that it has left | one entry for each step of the floor; 8 | nothing; the oldest is forgotten |
| station, with scanners | grants at a crossing, and requests that wait; an owner's roll; searches for robots | 8 each; 350 robots; 2,048, each for 70 s | the vehicle creeps; the seeker asks again |
| eject | unloadings in doubt | 256 | the oldest of which its ledger knows, or whose robot is revoked, is forgotten; with none, no more unloading |
| | its receipt store | the parcels of the last 15 min, notes on undecided ones for an hour more, and for a week the receipts of tasks that their ledger did not know; never more than 4,096, 4,096 uncommitted receipts, and 4 reports of drops for each robot of the plan | the oldest go early; no more unloading; the report is only passed on |

**A restart begins the retention anew** for what is on the disk, since a station has no clock that it could trust across one. So a station
that restarts once holds up to twice as much for a while, and one that restarts every half hour prunes only at `rows_max`.

#### What full tombstones cost

`python -m benchmarks.tombstones FOLDER [COUNT]` ran six induct stations as real processes on three cores of a busy machine, three times each way, alternately. So the times are only a comparison.

| | no tombstones | 262,144 in each of six ledgers |
| --- | --- | --- |
| private memory of a station | 59 MB | 179 MB |
| its disk | 0.6 MB | 35 MB |
| a save and a cancel, median | 104 to 122 ms | 103 to 114 ms |
| a list after a write, median | 4.5 to 6.6 ms | 16 to 21 ms |
| a restart, until every mirror is in step | 1.9 to 2.5 s | 2.1 to 3.6 s |
| the same with an empty disk | 1.8 to 2.1 s | 4.0 to 5.0 s |
| another station's longest save and cancel during either | 0.13 to 0.23 s | 0.6 to 1.4 s |

### Waits
Each wait has a bound that no message renews, or a reason why it must end. The figures are the shipped settings. A station's times count only while it runs and, but for a trip
and a loading, while its ledger can commit, since [a split of the wire costs time](../docs/promises.md). They begin anew when it restarts. But for the tasks that it then finds open, it keeps
the first row's wait, and that of the row on restarts, on its disk. A run of under 5 s adds nothing to them, and a lost disk begins them anew.

#### Those that keep a task open

| the task waits for | renewed by | bound | then |
| --- | --- | --- | --- |
| a robot to fetch its parcel | a pickup of a parcel ahead of it, of which there are only so many | `no_robot_s`, 1 h, or 90 min of time with a robot in sight, an emergency stop, or the parcel held back or passed over; 150 min of both together | [`no_robot`](3101-the-ledger-in-full.md#a-parcel-that-no-robot-fetches) |
| a scan to show its parcel | a scan that shows it | `give_up_s`, 270 s, without emergency stops; the row above runs on meanwhile | `no_robot` |
| a loading's result | the belt's word that nothing has moved, until the first row's bound | `give_up_s`, and up to `standstill_max_s`, 30 min, while the vehicle says that it will come or the station hears no other; 15 s if it is revoked | `unconfirmed` |
| its carrier to arrive | a sighting of the carrier or a change of chute, until `chute_full_s` and twice `standstill_max_s`, 70 min, have passed since the first; a failure of the ledger or a chute's long silence, until the carrier has been missed for twice `give_up_s`; a plan that closes an aisle, after which the trip counts from the farthest cell | the trip, a round trip to ask the way and `grace_s`, or `give_up_s`; and up to 30 min of emergency stops | the token is voided |
| its carrier, which reports by radio that it is on its way | each such report, until it has been missed for `standstill_max_s` | `give_up_s` | likewise |
| its carrier, which may be in the line at the chute | an emergency stop, within those 30 min | a minute, a turn for each robot, and up to a minute for each while a lift is late; 30 min at most | likewise |
| its carrier, which may be at a silent chute that is no longer its own | nothing | twice `give_up_s` in which it is missed, and after a redirect the longest trip with its grace | likewise |
| its carrier, while its chute is full or drained | nothing | `chute_full_s`; the 70 min above if that station keeps restarting | `chute_full`; or it counts as absent |
| its carrier, which is heard but not unloaded at a chute that is neither | a change of chute, within those 70 min | `standstill_max_s` | it counts as absent |
| an eject station that keeps restarting | nothing | 23 s of its answers, summed | the token is voided |
| the carrier's word, after a permit that may have been used | nothing | a trip there and back, `overdue_s` and the emergency stops | `unconfirmed` |
| a silent eject station | any answer of that station | `give_up_s` and 8 s; with failures of the ledger, 30 min more; at a lone station that hears nobody, `no_robot_s` more | `eject_down` or `unconfirmed` |
| an eject station that speaks, to answer about a late parcel | such an answer | twice `give_up_s` | `unconfirmed` |
| the rows above on a carrier, and whatever renews them | nothing | 104 min in which the carrier is missed, or 122 min from its first sighting | `unconfirmed` |
| anything off the belt, while its induct station keeps restarting | nothing | 104 min from the first restart, and the longest trip with its grace | the token is voided; `unconfirmed` if `give_up_s` more settle nothing |
| its ledger to commit, or its dead induct station | | none: no outcome can be written. The station shows as a problem | an operator mends it, or [retires it](../docs/runbook.md#retire-a-station) |

#### The others

| node | waits for | bound, or why it ends | then |
| --- | --- | --- | --- |
| induct | a commit or a read quorum, for a client | `answer_s`, 2 s | 503 |
| | its own logic, to begin any answer: the answer may wait for a sync, or the station be restarting for a plan | `answer_s` and 1 s, from the last part of the request that it has asked for; with no valid token, from its last answer to another such request, if that is later | the server's thread answers 503 |
| | a commit or a read quorum for another node, or a belt's or chute's account | 2.5 s | that node asks again |
| | a client to come back for its 201 | 5 s | the task counts towards a full belt |
| | the belt to take a loading | 5 s | it scans the belt, and makes another award |
| | a held loading's carrier to be committed | 3 s, doubled with each call-off of that parcel, up to 192 s; after a restart, until the ledger commits | the loading is called off |
| | the belt to show that loading's parcel | 4 s | likewise, and the parcel is tried again within 8 s |
| | a vehicle to begin its pick, at a belt that can [withdraw the parcel](3106-transfers-and-vehicles-in-full.md#transfers) | 13 s and a lift | the parcel is offered anew |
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
| | a further parcel, with one aboard | 30 s; 3 s at a silent station | it leaves on its tour |
| | a parcel, in a berth or in its line | none is needed: it is idle | |
| | a silent eject station | `eject_patience_s`, 270 s, or 405 s if that has answered; less on a low battery | the reject lane |
| | an eject station that holds it | 405 s at a time. It ends because its task does, or its battery is low | it goes to ask about its task |
| | an answer to that | the drive and 20 s, or 100 s where there may be a line | it goes back |
| | the berth at a chute | each robot ahead has 5 s, or what its lift or a silent station takes; a dead one is pushed clear | |
| | its receipt to be stored | `eject_patience_s` | it takes its report to other stations |
| | that report to be acknowledged | five times `eject_patience_s` | it works again, and repeats the report at each dock |
| | the end of its drain | 45 s at each station that doesn't answer; the drain itself is the operator's | it parks at the next |
| | a charger | until the holder has charged. A silent holder's charger is advertised as unusable | it takes another; with no other, a person has to clear it, and tasks end `no_robot` |
| drivers | a vehicle's `Held`; a station's `Go` | 2 s for each of two round trips; 3 s, which only a fresh `Go` renews, until that task has ended | no transfer; the vehicle drives on |
| | a lift | `handling_s` and 60 s, without emergency stops | it is given up, and the robot works no more until it is restarted |
| | a VDA 5050 vehicle's state; its taking an order | 3 s after a request, or 35 s; 1 s, doubling | it counts as halted; the order is [sent up to 20 times](3106-transfers-and-vehicles-in-full.md#what-is-sent-again) |
| | a VDA 5050 vehicle to make headway, except towards a charger | 120 s | it counts as halted until it moves |
| | a vehicle that is halted, off the map or never arrives | none: only a person can free it. Its task ends by the table above | |
| | a charger to give current | 30 s | it counts as taken |
| | the broker, a name lookup, the radio's interface, a full disk | none: each is tried again within seconds, and the node runs meanwhile | |
| | a transfer, after SIGTERM or for a new plan; at an eject station, also the end of an unloading, after SIGTERM | 3 s | the process or the incarnation ends |

### HTTP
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
| connections whose answers are not being read | 32 with no token, and 64 with one | the one that has waited longest is dropped |
| the kernel's buffers | 128 kB for each connection and direction | the sender waits |

A closed connection ends every request on it. Without TLS a client may close its half after a request, which looks the same: so a lone request whose answer has not begun
has 10 s more, and ends at once if its answer is a stream. A station needs about 550 descriptors. At these bounds its connections hold up to 64 MB, or 96 MB with TLS,
which is free for other use when they have gone. It takes requests without a valid token one at a time, between its other work.

### Memory, disk and logs
A *row* is an entry of an induct station's ledgers or an eject station's receipt store, at the most that the node has held. At peak the busiest induct
station takes about 850 tasks an hour, and the average one 300.

| | private memory, as a fork | disk |
| --- | --- | --- |
| robot | 12 MB, and 12 MB of PSS on average | 1.2 MB |
| induct | 32 MB + 2 kB a row | 5.2 MB + 1 kB a row |
| eject | 8 MB + 2 kB a row | 1.2 MB + 1 kB a row |

- A robot is close to its bound: in the first 100 s of real-peak.toml the largest reaches 11.7 MB ([why](177-overload.md#a-robots-memory)). Longer runs have not been measured, and one that passes the bound shows a bug.
- A node that is started by itself also pays for its own copy of Python and the libraries, which doesn't grow. The kernel holds up to 4 MB for each UDP socket.
- The fixed part of a disk is SQLite's write-ahead logs, one for each of a node's one or two files, which fill and are then reused. A file from before 0.3.0 keeps its larger pages, and so wears its disk about twice as fast. Beside each lie at most three files that were found corrupt.
- A node keeps no log file. It writes at most 600 lines a minute of each level from `info` up to standard error, and says how many it dropped. It waits at most 20 ms for a write, and drops lines while 1 MiB of them is unread. Rotating them is the collector's job.
- A run's history, and the event log of a run on several machines, grow for as long as it lasts. They are the test world's, and no site has them.

### How it is checked
In a real run every node measures its tables and its memory once a minute, or less often in a fleet of over 300 (`process/memory_sampler.py`). On a site, an induct station's `/metrics` has its main tables.

```sh
skerry run scenarios/other/soak.toml --out runs/soak && python benchmarks/soak.py runs/soak
```

This exits with 1 if a bound is exceeded, a finished task is not pruned, or a table, the memory or the belt wait is still growing at the end.
It does not enforce the small bounds above, such as 16 peers or 4 drops.
