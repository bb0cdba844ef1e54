# 3103. The checker's excuses

This entry has where the checker draws the line for each promise, the kinds of fuzz seed, and how figures are counted. It is the text of the manual at a32d9c24, which [was shortened](../docs/3100-a-manual-by-the-readers-job.md), and it is not kept up to date.

## How a run is recorded, judged and shown

### Where the checker draws the line
Each promise has a module in `checker/promises/`, with the exact rules. Every limit is widened by the measured error between machines' clocks, which is zero on one machine.

#### 1. Saved
A finished task must stay readable for 30 minutes from its submission, or for the scenario's `retention_s` if that is less.

An `undeliverable` needs an excuse that the world's own record shows, at the time when it was decided (`checker/promises/undeliverable.py`).
A station is *gone* once it has been away for `give_up_s`, which is 270 s as shipped and 28 s in the fuzzer. A ledger that can't commit is no excuse by itself: its parcels have to wait.

| the parcel | may be given up only if |
| --- | --- |
| is anywhere | Its induct station is retired, its ledger was sealed, or each of its chutes is gone or [out of service](3103-the-checkers-excuses.md#8-the-right-chute). |
| is on the belt | No robot that meets its requirements can drive, or it is [a blocked head](3103-the-checkers-excuses.md#8-the-right-chute). |
| is on a robot | Its eject station is gone. Or an outage of its carrier or chute, or an emergency stop, held it up for longer than its station had to wait. Or it was kept waiting until its carrier's battery was low. |
| ends `no_robot` | It has waited for `no_robot_s`, in which no capable robot took a parcel from its belt, or was free to. Or it never came. Or a fault kept its vehicle from finishing a loading, at a belt that sees the parcel wait and can't withdraw it. |
| ends `unconfirmed` | Its pick at a [stand](../scenarios/FORMAT.md#stands) got nothing, or its robot stopped in that pick. Or its eject station is gone or has lost its disk. Or that crashed as it took the parcel, and the carrier could not vouch for a drop. Or its ledger was sealed, or lost more disks than the promises cover. Or its vehicle had agreed to a transfer, and a recorded fault kept it from knowing or telling the result, or a drain from coming back for it. A robot that has stopped in a chute's berth is such a fault until it is pushed clear. Or its vehicle has no sensor, and [no other saw the parcel](3106-transfers-and-vehicles-in-full.md#what-shows-a-delivery), which an orderly stop alone doesn't excuse. Or it never came, and neither a sensor nor a mirror can tell its restarted station so. |

A task needs no outcome if its parcel is still on the belt when the run ends with every robot that could take it flat or down, and at least one flat.
Nothing could fetch it, and `waiting` is the truth. The finding then says how many were not judged.

#### 2. One pickup
A handover may go to any robot that the station named at the instant at which the vehicle agreed to it.
The history names the parcel that a pick really got, and every outcome is judged by where that parcel went. A pick that gets another parcel than it was ordered for breaks this promise, whatever becomes of it.
A replaced machine that runs on records neither token nor view, so a loading that it ordered is judged only on being the parcel's first.

#### 3 and 4. Agreement and merge
Both are checked at every instant, not by sampling. A node that has not heard of a claim disagrees with
one that has. In a frozen fleet, a cancel, a parcel taken off a belt, the beginning and the end of a transfer, and a drain count like a pickup: each is news from outside that has to travel.
A parcel comes onto a belt, or is taken off, when its station orders that, provided that the belt does it within 1 s.
Under `--strategy central` neither is judged, nor are allocation time and claims kept. Views that were lost with a machine are left out, and counted.

#### 5. Lease
It binds until the robot starts again.

#### 6. Open refusal
**429.** A queue can't be seen from outside, so it is counted twice. A 429 needs a full queue among the tasks that *may* have held a
place, and those that *must* have held one have to fit. The ledger may be 0.25 s ahead of the belt or behind it. A parcel whose loading is in doubt may hold its place until that is settled, and need not hold it for longer.

**503.** A request may end with 503 only if its station had no 10 s in which it could have saved the task (`checker/evidence/quorums.py`). A station can't save:

- while it is drained, stopped or cut off;
- after a start, until it has had 3 s with enough replicas, in which none failed. One that has lost its disk doesn't count after a change of hosts. It also needs 3 s with enough [witnesses of its plan](3104-the-plan-in-full.md#a-plan-is-confirmed-at-each-start);
- after a start, until it has had 3 s with each of half of its [keepers](3101-the-ledger-in-full.md#keepers), and after a write-off that opens a volume, with most of them. An operator's confirmation of its plan ends the wait that is under way. The station says which its keepers are, and may name three at most (`checker/evidence/keeper_waits.py`);
- while too few of its replicas are left to commit. So with five replicas or six, one dead station excuses nothing;
- once three disks have been lost at one time (with three replicas or fewer, its own and a mirror's);
- while its ledger is new, has yet to grow, or [needs every station](3101-the-ledger-in-full.md#quorums-never-shrink), and a station that it needs for that is away.

Where a ledger's replicas are is the stations' own word. So that this buys no excuse, a ledger that stays smaller than planned on an unchanged site is judged as if it had grown, and one that has needlessly put three replicas into another zone as if it had two there.

#### 7. No gridlock
It is judged only for [solid robots](../docs/traffic.md), from the world's record of holds and of where each vehicle's route ended. A robot is on the cell whose middle it last reached.

- An **overlap** is a cell that was taken before its last holder had freed it.
- A robot has **somewhere to go** while it carries a parcel, while its vehicle has a route, and while it names itself the claimant of a parcel that is still on its belt. A break of up to 10 s doesn't count.
- A **long stand** is 60 s of that, within 3 m of any one spot, with none of the excuses below at any moment. A robot that creeps 6 m in a minute makes one.

| excuse | holds while |
| --- | --- |
| it can't drive | It is crashed, paused or flat, is being loaded or unloaded, or the fleet is frozen. |
| parked or served | It stands with no route on a parking cell, on a charger or in a berth. |
| its line moves up | It is on a cell of the line, and it or a robot ahead of it gets nearer the berth than before. This starts the 60 s anew. |
| its line's head has a reason | A robot in the berth or on the charger is served, the station is out of action, or a dead robot blocks the line. |
| a fault blocks its only way | Every way to its goal leads through a robot that is crashed, paused or flat, and not yet towed. |
| it has nowhere to unload | Each of its parcel's chutes is full, drained or out of action, and it has chosen to wait, with no route. |

A parcel is **given up for traffic** if it was carried, ended `undeliverable`, and no fault held it up for as long as promise 1 demands. For both promises, time behind a dead robot that blocked the only way or the line counts as a fault.
A parcel that ends `no_robot` is given up for traffic if a robot was on its way to that station for `give_up_s`, with no fault in its way, and never came.

#### 8. The right chute
A chute is *closed* while it is full or drained. A drain binds from when it is no longer pending until its end is asked for. It excuses from when it is asked for until its end is no longer pending.
A parcel's chutes are the last list that was acknowledged, and any that was asked for since with no clear answer. An outside client's are those that its task's outcome lists.

| clause | is broken if |
| --- | --- |
| wrong chute, twice, misnamed | A parcel goes down another chute, or down two, or any reading of `delivered` names another. |
| full, drained | An unloading is ordered at a closed chute (0.25 s later in real time). Or its lift begins there over 5 s after the order, with no fault between. |
| wrong position | A parcel goes down a chute that has ordered the drop of another parcel aboard, and not its own. |
| requirements | A robot is loaded that lacks one. |
| order | A parcel leaves a first-in, first-out belt before one that came onto it earlier. |
| tied up | A parcel is loaded although all its chutes have been closed for 5 s. |
| kept | A carrier stays within 15 m of a closed chute, the nearest of those of its parcels, for 60 s while any of its parcels has an open one, unless it is also that near to one that is taking parcels. Its drive in, and its drive out, count for at most 20 s each. |
| passed over | While any chute is closed, a parcel with an open one waits for 30 s beside an idle robot in the berth. Or three parcels that came 45 s later go first, which no cutoff, priority or requirement explains. On a first-in, first-out belt this is only for the head. |
| given up | A carrier that only waited for a closed chute is `carrier_lost`. Or `chute_full` is said, but no chute was closed, or one is neither gone nor *out of service*, which is closed for `chute_full_s`. The exception is a *blocked head*: that of a first-in, first-out belt, once it has had nowhere to go for `blocked_head_s`, by the chutes that it had at each instant. It may end `eject_down` only if its chute has been away for `withhold_s`. |

No parcel is passed over while its stand waits for a person, or for the outcome of a pick that no sensor has shown (`checker/evidence/stands.py`).
The three delays don't count during a fault of the ledger, the robot or the parcel's eject stations, nor for 5 s after. They are not judged for an outside client's tasks, or for the first 10 s in which the parcel's station holds another plan than one of its chutes or mirrors.

#### Not visible in a history
These are left to the stations' own tests: that a repeated request gets the same token, that a parcel was shown as
overdue before it was given up, that mirrors answer while a station is down, and whether a 503 that a repeat got past was needed.

#### 9. No contact
It is judged only for [vehicles with scanners](3107-the-rules-of-the-road-in-full.md#what-the-checker-judges), from the recorded poses of their bodies. No fault excuses a contact.

#### 10. Cutoffs first
Each loading is compared with the urgent parcels that had lain on its belt for 6 s, and that its robot could have taken. The checker works out their slack from the floor and the scenario's speeds, and judges only what holds for every robot and chute.
A priority that was asked for and never granted may count or not. A parcel is not judged while its station's clock has jumped, or a fault or a closed chute may have held it back. A run in which no parcel stayed behind while it was urgent doesn't list this promise.

### Transfers
Every run uses the transfer protocol of a site, and emulates only the hardware. A parcel moves when a lift ends, and where it is depends on no disk.
In a scenario without [stands](../scenarios/FORMAT.md#stands) every belt, chute and vehicle has [all the sensors](3106-transfers-and-vehicles-in-full.md#transfers), and a crash keeps the belt's and the deck's file.

### The fuzzer
`skerry fuzz` simulates small random sites with faults, and judges each. The range of a seed says what kind of case it is, and a campaign mixes the kinds by itself.
In half of the plain seeds, an operator changes the site while it runs, and makes mistakes (`fuzz/site_operator.py`). Others restore old disks, which no station notices. A third of the other disks that go back are a `backup`, which their stations notice. The rest are `old`, as after a snapshot of the file system.

| seeds from | for each plain seed | what they add | in `fuzz/` |
| --- | --- | --- | --- |
| 30,000,000 | 1/2 | Solid robots on random floors. | `solid_cases.py` |
| 32,000,000 | 1/8 | The same, while an operator changes the plan, but not the floor or its nodes. | `solid_cases.py` |
| 37,100,000 | if asked for | Vehicles that have only a scanner, on grids and tracks, with radios from perfect to none. | `scanner_cases.py` |
| 100,000,000 | 1/2 | Faults at each step of a transfer, on hardware that has sensors or not. They don't draw a belt's file that comes back old, or a wrong deck's file on a vehicle without a sensor. | `transfer_nemesis.py` |
| 140,000,000 | 1/4 | The same, on belts that track and withdraw their parcels and lose their files. Parcels come late, or never. | `belt_cases.py` |
| 200,000,000 | 1/4 | Every answer is held against all earlier ones. Clients send bare requests, robots are drained, and some faults never heal. From 220,000,000, ledgers prune within seconds or hold few rows, and a needless 503 is not judged for the latter. | `harsh_cases.py` |
| 300,000,000 | only if asked for | Crowds, and clocks that are far apart. From 350,000,000, plans also change the radio's key. | `harsh_cases.py` |
| 400,000,000 | 1/8 | Stations that still run behind a cut are written off. In place of the checker, a witness judges that no two answers contradict each other or the world. | `write_off_witness.py` |
| 500,000,000 | 1/2 | Lists of chutes, requirements and both kinds of belt. Redirects, fillings, drains and crashes are aimed at a carrier's arrival. | `chute_cases.py` |
| 600,000,000 | 1/4 | Mirrors without belts, and zones that fail as a whole and are dealt anew. The ten million from 650,000,000 are write-offs on sites with mirrors. | `zone_cases.py` |
| 700,000,000 | 1/8 | Stations fall silent in the middle of a loading, and are evacuated. A follower that keeps restarting and changing stations must get each outcome once. | `evacuation_operator.py`, `stream_witness.py` |
| 800,000,000 | 1/4 | Belts and chutes have controllers that are slow, fall silent and restart, and any mix of sensors. Nodes are restarted in order, and single links between stations are cut. | `upkeep_cases.py`, `controllers.py` |
| 900,000,000 | 1/8 | Slow robots and distant chutes, with the shipped timeouts. A chute often stops just as a carrier comes. | `distant_cases.py` |
| 1,000,000,000 | 1/4 | Stands that a person tends, whose word may be lost, late or repeated. Picks fail, miss and knock parcels off. Half of the plans have the default belt. | `stand_cases.py` |
| 1,100,000,000 | 1/16 | Chutes that only count parcels, and vehicles with no sensor, with the shipped timeouts. A vehicle loses its power in a drop. | `counting_chutes.py` |
| 2,000,000,000 | 1/2 | The other kinds in turn, with two to four load positions on all robots or on half of them. | `bundle_cases.py` |

In any seed, a first-in, first-out belt with no scanner and no sensor is a stand, and has that person.
Every third seed is replaced by the one 60,000,000 higher, whose floor has one-way aisles.

A seed that still has open tasks 900 s after its load fails, unless its faults never heal or its floor is long. It is also *run on* to 7,500 s, by when every task must have ended. `--seed N --run-on` repeats that longer run.

The checker's excuses follow the product's rules, so one last check knows none of them (`fuzz/recovery.py`). Once a seed has passed, the faults that are left are ended, and each induct station gets a new task.
Within 60 s in all, each chute's drain must have ended and the task must be saved. It must then be delivered within 30 minutes. A station that is retired, or not in the plan, gets none, and nor do the seeds with write-offs.
If its chute fills up or its carrier runs flat meanwhile, the task need only end. If every robot is flat, or a solid one is, it need only be saved.

### Figures
- A percentile is the nearest rank. A parcel that was refused with any status, or never picked up, waits for ever.
- A parcel that goes straight to a robot at the dock is allocated in no time, and no robot ever hears of it. `allocation_by_radio_s` leaves those out.
- *Changes of claimant* are counted in the station's view. *Once settled* are those after allocation and within 5 s of the acknowledgement.
- *Who chose* (`who_chose`; `checker/metrics/who_chose.py`) comes from the views of the station and the carrier. If the carrier named itself before the loading began, the claim was a `standing_bid` if the station had named it first, and
  otherwise its `own_bid`. If it did not, it was `in_berth`, or `other` if the station had named another robot. On several machines, the clocks' error can swap the first two.
- *Merge time* follows each group that exists when a split ends by its largest part that lasts 5 s, since nobody can agree with a node that has
  left again. *Conflicting claims* are the different robots that one group's views named for a task at that moment.
- *Who won when claims met* (`contests` of each merge; `checker/metrics/merge_winner.py`) takes each task that two robots of one group claimed when the split ended.
  Whoever the group names 5 s later should bid no worse than the best of those, within [the margin](../docs/auction.md) by which robots outbid each other. A miss is counted, and breaks no promise.
- A robot's radio bytes are given twice: its payload (`robot_tx_bytes_s`), and on the air, with 60 bytes of overhead a frame (`robot_air_bytes_s`).
- Deliveries an hour, cores, PSS and radio bytes are means from `warmup_s` to `duration_s`. Lag is over the whole run; the emulator *fell behind* if its p99 is over 20 ms.
