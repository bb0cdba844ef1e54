# 3107. The rules of the road in full

This entry has every rule of the layout, the navigator, the pilot and grants, and how the test bed's vehicle drives. It is the text of the manual at a32d9c24, which [was shortened](../docs/3100-a-manual-by-the-readers-job.md), and it is not kept up to date.

## The layout

### The rules

The *road* is all the floor that robots can reach and leave, without chargers, cells marked `P` and the induct stations' bays.

| part | rule |
| --- | --- |
| Lanes | Where the road is at least two cells wide, rows run east and west in turn, and so do columns north and south. Parallel aisles of one cell alternate too. Lanes are turned round where one would have no short way back, so they lead from every place to every other. A robot drives against a lane only [to leave a jam or pass a dead robot](3107-the-rules-of-the-road-in-full.md#the-rules), or straight into or out of a berth if it has holds. Where lanes lead on only over parking cells or chargers, it may take any step, and it never enters a cell that those could shut in. |
| An induct station's *bay* | It has a *line*, which runs along a wall if it can, up to four *berths* that touch the line's head, and an *exit* from each berth that avoids the line. The bay is taken out of the road, but only if robots can still pass each other beside it. Otherwise the station has one berth, and its line lies in a lane. |
| A chute's bay | It has one berth, and a line of up to three cells in the lane that leads to it, or seven along the shelf of an aisle four cells wide. |
| A *block* | It is a passage one cell wide. It is *one way* if another way leads back within 128 cells. Otherwise it runs on [lights](3107-the-rules-of-the-road-in-full.md#lights). The estimates take it to carry *one direction at a time*, or *one robot at a time* if it is a dead end, branches, or has a station or a charger. At each mouth, such a block has up to three places to wait, which leave its exit free. Mouths that lie close together on a wide aisle share them. |
| Chargers | No lane leads through one. |
| Parking | Cells along straight walls and shelves, in aisles at least four cells wide, and clear of bays, blocks and arrows. |
| Guidance | Tolls that spread the traffic over parallel lanes. They come from driving a made-up even load a little at a time, each part by the ways that are then cheapest. |

**To override them,** draw in the map. An arrow (`>`, `<`, `^`, `v`) sets the direction of its cell, and of all its passage if that is one cell wide. Unlike a lane, it is never driven against.
Arrows that lead into an induct station become its line. If the map has any `P`, robots park only there.

### Crossings

`skerry layout MAP --crossings` shows where a vehicle that has only a scanner has to creep, and where it can ask for [a grant](../docs/scanners.md#grants).

| part | rule |
| --- | --- |
| A cell's *main axis* | It is an axis along which a lane comes in. Of several, it is the one along which the floor is most open, within four cells either way. On tracks, a one-way track that runs straight through comes first. A vehicle that enters across it creeps. |
| A *crossing* | Lanes come into it along several axes, and it is a junction of tracks or has over four free cells along both axes. Tracks that cross without a node make none. |
| A crossing's *owner* | It is the nearest induct station within `--reach-m` that no shelving hides. With `--eject-radios`, eject stations count too. At a crossing with an owner, everybody creeps who has no grant. |

### When the floor changes

Robots with an old and a new [plan](../docs/plan.md) share the floor for a while, so each rule looks only at a cell's surroundings. A closed aisle or an added station changes lanes, bays, blocks and parking only nearby:
in the tests, at most 40 cells away, and mostly under 16. A door may change up to about 64 cells away, if the closed aisle was its way back.

Guidance is the exception, since a closed aisle does move traffic far away. Robots needn't agree on it, since it only chooses among the lanes.

### What it costs

The layout takes 0.2 s for Hallbrook and 1 s for 4 by 4 Hallbrooks, and the guidance 1 s and 14 s. That is the processor time of `derive_layout` and `derive_guidance` (`floors/layout/`), on one core of a busy machine.
A robot derives the layout when it starts or takes a plan with another floor, and does nothing else meanwhile.
It then works out the guidance in 80 rounds, about one a second, and drives by the layout's own costs until that is done. The test bed does both once, before it starts any robot.

## LIF layouts

### What becomes of each field

| in the file | what Skerry does |
| --- | --- |
| Edges | They are one-way. Of parallel ones, the quickest is ordered. An edge from a node to itself is left out. |
| Ids, `mapId`, `theta`, `trajectory`, orientations, heights and speeds | They go into [orders](../docs/vehicles.md) as they are. A curve counts with its true length. |
| Actions | A `REQUIRED` one goes into every order that has its node or edge, so a vehicle that has stopped on the node does it again as it leaves. A lift does without it if it has just finished there. Picks, drops and charging are ordered only when due, with the file's parameters. |
| `loadRestriction` | A robot may have to drive anywhere both empty and loaded. So a way counts only if it has an edge for each case. The exception is a side track for empty vehicles that returns to the node where it began. If a charger is on one, no robot charges with a parcel aboard. |
| `rotationAtStartNodeAllowed`, `rotationAtEndNodeAllowed` | A route has a forbidden turn only if every route has. The vehicle's heading at the start of a route is not considered. |
| `interactionNodeIds` | One is used, so a station has one berth. |
| `reentryAllowed` | It is not obeyed: a vehicle gets an order wherever it stands. |

`init`, `layout` and a scenario warn of each place to which one of the last four rows applies. Numbers may be strings, and `lifVersion` and unknown fields are ignored.

### Solid robots

[The rules of traffic](../docs/traffic.md) are those of a grid. [The layout](../docs/layout.md) differs, since nothing can be built where there is no track.

- **Lanes.** A two-way track becomes one-way wherever another leads back. Parallel aisles alternate. Routes avoid a track that mostly lies on another, if that adds at most 128 cells.
- **Bays.** A station that is alone on a loop beside the track has all of that loop before it as its line. This serves the most parcels. Nobody can overtake there, so an idle robot leaves as soon as another stops behind it. Any other station's line blocks a lane, and a dead end takes one robot at a time.
- **Parking.** If no node has that role, robots park in dead ends that have no station, and along the sides of a mesh.
- **Chargers** must be in dead ends, or have a track that leads round them.
- **Crossings.** Two cells *touch* if vehicles on them could collide, or could each wait for the other. That happens where tracks cross or merge, and where nodes lie close together.
  In the test bed, a vehicle gets a cell only if no other holds one that touches it. A real vehicle has to do the same [by itself](3107-the-rules-of-the-road-in-full.md#what-a-vehicle-must-do-by-itself).

A vehicle rolls through a bend of up to 25 degrees, and stops to turn at any other. A layout tells of no shelving, so the test bed's radio meets none, and drawings show all levels on top of each other.
Jams on some graphs break promise 7 ([bug 940](../docs/known-issues.md#open-bugs)).

### What it costs

`benchmarks/lif.py scenarios/hallbrook.map` makes a layout of 20,960 nodes and 77,040 edges, in a file of 15 MB. These are processor seconds on one core of a busy machine, with the compiled build.

| | the map | the layout |
| --- | --- | --- |
| Reading the file, for a command | | 3.0 |
| Unpacking the plan's floor and making the tables for bids, at a node's start | 0.1 | 2.0 |
| Lanes and bays; guidance | 0.1; 0.9 | 1.5; 2.0 |
| 1,000 routes of solid robots | 1.6 | 3.0 |

Four simulated minutes of 600 solid robots on it, at 9,000 parcels an hour, broke no promise.
The layout adds 830 kB to the plan, which reaches robots by radio. A plan of over 4 MB has to be copied to each node as a file.

## Solid robots

### The rules

| situation | what the robot does |
| --- | --- |
| It has somewhere to go. | It takes the cheapest route along the one-way lanes, by the layout's costs and guidance. A turn counts double, since it also holds up those behind. It avoids parking cells only if it has lately met a robot on one. |
| Another stands in its way. | After about 0.3 s it plans again, and keeps doing so. A robot that it has seen standing for t seconds costs 3 + 5t seconds, so it soon takes another lane. |
| The same cell is taken again and again. | Its waits before that cell add up over the trip, and each return counts as 7 s. After 20 s it takes the other for dead. It then takes any other way, even against a lane, and does without the tail of a line that it can't reach. It forgets the cell once it sees it free. |
| It comes to a station. | It drives straight to a chute's berth, and to a belt's if a parcel waits for it and its last belt had no backlog. Otherwise it joins the line at the third place, or after a backlog at one of the second to the fifth. If its place is taken it tries the tail. At the head it takes any free berth. |
| The line is full. | It parks or drives round, and tries again. With no parcel or claim, it stays away for longer each time, up to a minute. With one, every third try is for the line's head, or past a line of one cell, in case a dead robot fills it. |
| The line doesn't move. | If it has a parcel or a claim, it takes the robot ahead for dead soon after a berth's usual turn, and passes it. Otherwise it waits for two minutes first. It leaves a line that lies in a lane after 20 s, and the head of it after about 9 s. |
| It is in a berth and is not served. | A carrier leaves after 5 s and joins the line again, if another waits behind it. An idle robot leaves after 30 s, after 10 s if the berth is in a lane, and at once if nobody can pass it. A vehicle with a scanner may not see who waits, so it leaves a berth in a lane 20 s later in any case. |
| A charger is taken. | It waits beside it for about 9 s, parks, and tries again. |
| It has nothing to do, or waits for a full chute. | It drives to a parking cell, and to another if that is taken. A carrier looks only nearby. With no parking it stands on the road, and moves on when another stops beside it. It also moves on after 25 s if it has a parcel, or if it has only a scanner and can't be passed. |
| It is blocked, and has got nowhere for 15 s. | It drives 10 m away by any other lane, and starts again. It does so after 8 s once three robots have been in its way, and after 6 s near a busy station to which it is going. With holds, it also leaves after 6 s in single file, or if its vehicle is slow to start and turn. The longer it takes to get out, the longer it stays away. It may drive against a lane to get out, but with a scanner only after 30 s. |

#### Lights

A passage that is one cell wide and used both ways runs on *lights*. A light is no device: every robot works out the same timetable from the plan and the clock.

| passage | timetable |
| --- | --- |
| a door or a corridor | Each mouth has green in turn, for 15 s or for as long as the drive through takes. The passage then has the time to clear. |
| a crossing of corridors | The same, but a robot that turns off before it could meet the next mouth's robots has green for longer. |
| one with a station in it, or a small room behind it | Each green admits one robot, and the period is that of a round trip. |
| a dead end with only chargers or parking | It has no light. |

- **A robot heeds a door's light** unless nobody has held it up for two minutes. It heeds any light for 15 minutes after it has met another there.
- **It waits in the line** only if its green comes before it has got nowhere for 52 s, or 30 s in single file, and never where robots come out. Otherwise it parks or drives round, and comes back for a later green.
- **Its *ticket*** is the time at which its trip began. Where a green admits one robot, an older ticket comes back sooner and may stand further back. Tickets are not sent, so the order is only approximate.
- **If two meet all the same,** the one that ran the light turns round, and else the one that drives away from open floor. That rule needs no clock.
- **The clock** is a logical one. Robots and belts pass on the later time at each loading, under every strategy. Vehicles with scanners also set it by their beacons.

The other parts allow for traffic like this:

- Bids and the battery's guard take a drive to be 15% longer than the shortest, and the guard keeps a minute of driving for full lines. Robots with batteries also count any longer detour of the one-way lanes.
- Rebalancing counts the wait for a berth, and sends no robot to a bay that will be full. A robot for which no bay has room parks.
- A parcel is overdue a quarter of its drive and 15 s later than a ghost's, and its carrier is taken for lost 270 s later still (more for slow vehicles or slow lights), since a dead robot may be in its way. A carrier whose status reports reach any induct station is [waited for](3101-the-ledger-in-full.md#when-no-receipt-comes) through a jam of up to half an hour.
- `central` and `cbba` drive by the same rules.

### Figures

Each figure is from `skerry sim`, against the ghosts' run with the same seed and strategy. With so few seeds, differences of a few percent may be noise.
The large runs had `--drain 0`. None had an overlap, a long stand, a parcel given up or a flat robot. `benchmarks/goals.py` repeats them.

| scenario | strategy, seeds | figure | solid | ghosts | ratio | goal |
| --- | --- | --- | --- | --- | --- | --- |
| solid-peak | `central`, 12450, earlier rules | mean loaded trip | 98.5 s | 88.6 s | 1.11 | 1.12 |
| solid-overload | auction, 13003, earlier rules | deliveries an hour | 12,690 | 14,430 | 88% | 85% |
| sorter | `central`, 12450, earlier rules | deliveries an hour | 18,540 | 28,650 | 65% | 55% |
| narrows | auction, 13001-13002, earlier rules | deliveries an hour | 3,695 | 3,690 | 100% | 90% |

Promise 7 also held in one run each of solid-peak with every radio mute, and under earlier rules in one of the League of Robot Runners' long corridors with 400 robots at 3,000 parcels an hour.
[The journal](231-fewer-turns.md) says where a trip loses time.

### What a vehicle must do by itself

Skerry never keeps one vehicle from hitting another, and a radio couldn't, because silence looks like an empty crossing. The test bed's vehicles do it by *holds*:
a cell has at most one holder, and a vehicle can always stop on the last cell that it holds. A real vehicle would have to notice, within `sense_s`, another that is
committing to the same cell, and yield when in doubt. No real vehicle has been checked against that.
[The scenario format](../scenarios/FORMAT.md#solid-robots) has the exact rules.

### What a robot can tell its vehicle, and what it hears

| in `model/ports.py` | meaning |
| --- | --- |
| `Vehicle.drive(goal)` | The vehicle takes the shortest way from its last held cell, as a ghost would. |
| `Vehicle.follow(route)` | The vehicle drives through these cells. It joins the route at its last held cell. If that cell is not on the route, it stops there. |
| `VehicleState.stop_cell` | Its last held cell. A vehicle that drives goes on taking cells, so a new route should begin with some cells of the old one. |
| `VehicleState.sight` | The cells within `sight_m` on which another vehicle stands or is stopping. One that stands reports each change at once, and one that drives reports once a second. |
| `VehicleState.docking` | `IN_BERTH` while it stands in any berth, and `ON_CHARGER` once its route has ended on a charger. |

A vehicle that chooses its own way, as a ghost does, takes only the last cell of a route, and reports no `stop_cell` and no `sight`.

## Vehicles that have only a scanner

### The rules

Every speed follows from the data sheet (`model/safe_speeds.py`). The figures are for the default vehicle at 1.5 m/s and 2 m/s².

| situation | what the vehicle does |
| --- | --- |
| It crosses or joins a lane. | It *creeps* for 18 cm at 0.19 m/s, through the margin of the other's field, unless it has the [main axis](3107-the-rules-of-the-road-in-full.md#crossings) or a [grant](../docs/scanners.md#grants). At other angles the creep is longer. Where tracks cross without a node, the same rule holds. |
| It may meet another head on. | It keeps to 0.77 m/s, and to 0.18 m/s against a lane. It then stands for 0.6 s before it turns. |
| Its plan is not confirmed, or the site is between two plans. | It keeps to 0.18 m/s, and creeps at every junction. After a start, that lasts until the robot has heard a station or has docked. |
| The track bends. | It is slow enough to stop for a body that the bend hides. Near a junction it almost stops at a bend of 10° or more. |
| It turns. | On tracks, and on a grid with room to spare, it turns in parts of 10°, since its circle is checked only as each begins. Where another track passes through that circle, it pauses whenever a corner has swung out by 9.5 cm. From rest or near another track, it takes any bend of over 5° as a turn. |
| A beacon shows the next cell held, or due earlier to another. | It waits. If it has a warning field, it follows a vehicle that has been told to leave the cell, unless that is about to turn. |
| On tracks, its next step would *lock* it with another: neither could get to the end of the path in its beacon. | It waits. It also keeps off the cells from which it would bar a step that another has released. |
| A crossing has an owner. | It asks for the next cell only, and creeps if no answer comes within 0.8 s, or if its turn hasn't come 1.5 s after the cell seemed free. On tracks it waits 5 s. |
| It is *barred*: it stands with base left. | On a cell's middle, it tells its navigator after 0.8 s that the next cell is taken. Between cells it backs up at 0.11 m/s, after 0.6 s if it was to give way and otherwise after 2.5 s. It then lets the other go first. On tracks, one that has to do so again backs out of the whole junction, and waits for up to 30 s more. |
| On tracks, it is locked with another, or barred where it may itself bar one. | After 2 to 10 s it backs up by one cell. |
| It waits at a door, rides an elevator or has an emergency stop. | It keeps its order, and is not barred. |

The pilot releases each cell just in time, so a base has two or three cells. The steps into the side of a belt's line count as lanes, and a berth is left only by its exit. The navigator's `stop_cell` is the end of the base, and its `sight` has the cells on which it hears a vehicle stand, or before which it was barred.

A data sheet is refused if `front_m` is less than the reach of a turning corner, or if vehicles in neighbouring cells of a grid would be in each other's fields.
The top speed is lowered if speeding up during `response_s` could use up `front_m`. `skerry plan apply` then says so, and a data sheet is refused if that would more than halve it.

### What is not good enough

- **Tracks that meet at sharp or obtuse angles, or overlap, are slow, and can jam** ([bug 2500](../docs/known-issues.md#open-bugs)). A creep at an obtuse junction takes 5 to 12 s, unless the junction has an owner. The fuzzer's random layouts deliver under half of what they do with holds.
- **Dense floors deliver less than they should.** With `eject_radios`, sorter.toml delivers 59% of the ghosts' figure, against a goal of 60%, and solid-overload.toml 72%, against 80%. Each is one shortened run, and the second had a stand of 69 s in its first minutes.
- **A robot that can't reach a station after its start crawls** ([bug 2501](../docs/known-issues.md#open-bugs)), and holds up those behind it. A site without `eject_radios` has long stretches where that is so.
- **A vehicle that is fast for its brakes and margins has to creep very slowly.** Below about 0.1 m/s, parcels are given up. Lower `top_m_s` for such vehicles. With a top speed of about 0.25 m/s, they can break promise 7 ([bug 2502](../docs/known-issues.md#open-bugs)).

`benchmarks/pilots.py` runs navigators and pilots alone, and `skerry fuzz --first 37100000` draws random sites with scanners.

### Orders and reports

`model/orders.py` has both, in the terms of VDA 5050. A chassis takes orders through `OrderTaker.release`, and reports in `Pose.progress`.

| record | what it holds |
| --- | --- |
| `Order` | An id, and points. The same id extends the *base*, which is all that has been released. A new id cancels it, and any new points must begin within 5 cm of where the vehicle stops. |
| `Point` | A place in metres, which may lie between cells, and the edge that leads there: its speed limit, and whether it is driven in reverse. It may also say which way to face there. |
| `Progress` | The order, the last point passed, the believed position and speed, whether it drives, and whether a body is in its protective field. It tells nothing of what that body is. |

Each order, and each lift, takes effect after a random time within `order_s`. None overtakes another.

### How the test bed's vehicle drives

| matter | rule |
| --- | --- |
| Speed | It speeds up and brakes at `accel_m_s2`, or at `brake_m_s2` if that is lower or `accel_m_s2` is 0. It is down to an edge's limit before that edge, and stops on the last point of its base. |
| Protective field | This is a strip in the direction of travel. Its length is `front_m` and the distance that it needs to stop. A body in it stops a moving vehicle at `brake_m_s2`, which is a *protective stop*. The vehicle goes on `restart_s` after the field is clear, or at once if it is told to turn or reverse. One that stands already only waits until the field is clear. |
| Warning field | It brakes so as to stop `front_m` and 5 cm from a body in that strip. It goes up to 5 cm closer if its base ends there. |
| Reversing | It reverses at up to 0.3 m/s. Its field then points backwards, with 3 cm in place of `front_m`. |
| Turning | It rolls through a bend of up to 25°, and otherwise stops and turns on the spot. **The square turns with it, so its corners sweep a circle** that reaches 0.145 m beyond the sides of a 0.7 m body. It begins no turn while a body, or another's turn, is in that circle, which it widens by 1.4 cm for a neighbour's drift. |
| Position | Its body is up to `position_error_m` from where it believes that it is. The error drifts by 2 cm a metre, towards random points of that circle's rim. |
| Berths and chargers | It has one while it stands within 5 cm of the cell's middle, as it believes. |
| Contact | Bodies that meet overlap, and nothing else happens to them. Each goes on as its fields allow. |
| A crash or pause of its robot | **It drives out its base,** with any order that was on its way, and stands there until it is towed. A real vehicle may get its robot's last will sooner, but no rule may count on that. |
| A flat battery | It brakes to a stop, which may be between cells. |
| A freeze | It stops at once, and keeps its base. |
| Being put back after a tow | It is put only where every vehicle that comes can stop for it. So is the body of a `blocked` fault. |

The world never steers, frees or separates vehicles. It has no people, no walls that a scanner would see, and no curves: a curve is a row of straight edges.

### What the checker judges

**Promise 9, no contact,** is judged only with scanners. The history has each body's pose at every instant, to 0.3 mm.
From that alone the checker proves for every pair that they stayed apart, so it misses no contact between samples. Squares that come within 1 mm have touched.

For promise 7, and in `skerry history --holds`, a vehicle counts as holding the cell that it is nearest to. It has somewhere to go while it has base left, or its order names a `goal`.

| output | meaning |
| --- | --- |
| `contacts` in `report.json` | In the whole run. Two that touch again within a second have had one. |
| `protective_stops` | In the whole run. Both are null without scanners. |
| `skerry history DIR --poses` | A `pose` line for each robot on the floor every 0.1 s, with `x` and `y` in metres, `heading_deg` and `level`. On a map, `y` grows with the row. For vehicles with holds, a line has only `x` and `y`, which are interpolated between the cells that it held. |

## Grants at crossings

### How it works

1. A robot asks for a crossing in its *beacon*, which goes one hop. The owner hears that, or the second nearest station passes it on by wire.
2. The owner grants it if every open grant there is for the same way in. Otherwise it says "wait". With no answer, the vehicle creeps. On tracks, a grant covers all steps within 3.3 m that have no nearer crossing, and only one vehicle has it at a time.
3. The robot says that it is done once its vehicle has passed. No grant ever lapses. If the holder falls silent, all stations listen for it, by radio and at their docks.

Each owner has a *roll* of the robots that have lately asked nearby. It grants only to a robot that three of five *keepers*, which are the site's first stations on different hosts, have stored on that roll.
After a start, an owner reads its roll back, and grants again once each robot on it has finished what it had begun. A robot leaves the roll within 40 s of its last request, so one that is mute or has long been off holds nobody up.

A robot that has just started creeps everywhere, until an induct station has confirmed its plan, by radio or at a dock.

### Changing the floor

Two vehicles with different lanes, main axes or owners could touch. So `skerry plan apply` makes such a change in two versions. That includes a new or removed station, a closed aisle, and other data for the vehicles.

1. The first version has the change, and makes every vehicle *crawl*: it creeps into every cell, and keeps to the speed that is safe against a lane.
2. Once every induct station has that version, and every robot has answered its roll call, the second ends the crawl.

With working radios the crawl takes seconds. It lasts for as long as one robot is off and not marked so. Each carried parcel is allowed up to 30 minutes more meanwhile. Look at `skerry status` before you begin.

### Limits

- A station runs on one computer at a time. Two live copies of an owner would both grant.
- A roll outlives two lost or restored disks among the keepers. If more go back at once, and the owner restarts too, it calls only the holders that it hears in its first seconds. A holder that is paused or mute just then could meet a new one.
- After all stations have restarted together, no owner grants until all five keepers run. Otherwise three are enough.
- Robots and stations share one key for traffic. Whoever has captured one can forge grants until it is revoked.
- `skerry plan switched-off` is believed. If that robot's vehicle can still move, it may touch another.

[The journal](2240-grants-at-crossings.md) has the protocol, and `tests/grants/` its models. `grants/__init__.py` lists the modules.
