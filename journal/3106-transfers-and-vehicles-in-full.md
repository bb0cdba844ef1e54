# 3106. Transfers and vehicles in full

This entry has what each sensor changes, each fault in a transfer, and how the drivers meet odd hardware. It is the text of the manual at a32d9c24, which [was shortened](../docs/3100-a-manual-by-the-readers-job.md), and it is not kept up to date.

## Real hardware

### What is real, and what stands in

Skerry has never driven a physical robot. Node logic sees hardware only through the ports in
`src/skerry/model/ports.py` and `src/skerry/transfer/hardware.py`. These drivers come with it, and [others plug in by name](../docs/drivers.md).

| port | driver | tested against | what real hardware must supply |
| --- | --- | --- | --- |
| radio | UDP multicast or broadcast, one hop. A socket filter (Linux's `SO_ATTACH_FILTER`) keeps frames that have the node's own digest from waking it | loopback | A mesh interface whose broadcasts reach neighbours only (802.11 ad hoc, say). Turn off the mesh's own flooding. |
| wire | UDP, fixed addresses | loopback | An IPv4 network between the stations. |
| disk | SQLite. Nothing that rests on a commit leaves the node before its sync. A robot's bidder goes on meanwhile | SIGKILL, a full disk, a corrupt file | A disk that honours `fsync`. |
| vehicle | [`vda5050`](../docs/vehicles.md): VDA 5050 over MQTT | Mosquitto, and three other projects' virtual vehicles | A vehicle that takes free-form nodes, and steers round others by itself. |
| vehicle | `bench`: **a stand-in** that dead-reckons, and whose four load positions are kept in a file | | Nothing moves. |
| dock | **a stand-in:** UDP, which the robot uses only while on the station's cell. A transfer's signals also reach it elsewhere | | A link that is short by physics (infrared, say), and works when the radio doesn't. |
| belt | [`modbus`](../docs/drivers.md#belts-and-chutes-over-modbus-tcp), or none: vehicles pick from [a stand](3106-transfers-and-vehicles-in-full.md#blind-stands) | pymodbus's server | A way to admit, present and divert any one parcel, or [only the head](3106-transfers-and-vehicles-in-full.md#first-in-first-out-belts), with a scanner there. Other scanners and sensors are optional. |
| chute | the same two | the same | To say whether it is clear. Sensors that see the parcel arrive and the chute fill are optional. [A button](../docs/chutes.md#full-and-drained-chutes) can stand in for the second. |

#### Ordinary hardware for the radio and the dock link

**None of this has been tried.** Both links have run only over loopback, virtual interfaces and the emulator.

| link | hardware | what to know |
| --- | --- | --- |
| radio | A Wi-Fi adapter in ad hoc mode, on each robot and induct station. `iw list` shows `IBSS` if it can do that. | Put all on one channel and subnet, and give each node that address as its `radio_interface`. Set `kbit_s` under `[radio]` to the adapters' broadcast rate. An 802.11s mesh should do too, with its forwarding off. |
| radio | The hall's Wi-Fi, if its access points pass multicast on | It needs nothing new, so it suits a pilot. But robots are cut off when it fails, and each hears all the others, which costs a large fleet much airtime and processor time. |
| dock | The hall's Wi-Fi, with the UDP stand-in | This is what you get by default. Only the vehicle's reported position shows that it is at the station, and no parcel is handed over while the Wi-Fi is down. |
| dock | A pair of infrared data transceivers with serial ports, one on the vehicle and one at the berth | It is short by physics, and works without the radio. You have to write its [`[dock]` driver](3106-transfers-and-vehicles-in-full.md#a-driver-of-your-own), which has three methods. |

If the radio's interface goes away, the node logs `radio_down`, and joins the channel again once it is back (`radio_up`).

#### Stand-ins on a real site

A *stand-in vehicle*, such as `bench`, says that it has carried whatever it was given. So it works only where no parcel is real.

| the site has | a stand-in vehicle | a belt with no driver |
| --- | --- | --- |
| no other driver for a vehicle, belt or chute | is loaded | presents any parcel |
| a belt's or a chute's driver, and no real vehicle | is loaded only at a belt with a sensor, so that you can try a model of its controller. The first pick that the sensor misses ends `no_robot` or `unconfirmed`, and stand-ins are then refused. | loads nothing |
| a real vehicle | is refused | is a [blind stand](3106-transfers-and-vehicles-in-full.md#blind-stands): first-in, first-out, whatever the plan says. Unless the plan says `belt = "fifo"`, a head whose chute is full waits for `chute_full_s`, and not just for `blocked_head_s`. |

A refused robot logs `stand_in_refused`, takes no work, and is named by `skerry status`. Give it a real `[vehicle]` and restart it, or remove it from the plan.

Stations learn of real hardware as soon as its node is heard, and never forget it, so make a new site for another trial. `skerry init` finds it in an inventory, and `skerry plan apply` in the node files of the operator's folder. Both write `real = "vehicles"` or `"stations"` under `[equipment]`.
If you edit those files only on their own machines, write that line yourself. Otherwise the site looks like a trial until a real node has been heard, and **a stand-in that comes first reports deliveries.**
When the first real vehicle is heard, each stand from which anything was picked before stops until [a person names its head](../docs/runbook.md#a-stand-has-stopped).

#### Transfers

A *transfer* is a loading or an unloading. The station and the vehicle agree on each by signals over the dock link, and [the design](../docs/transfers.md) supports three profiles of hardware.
The test bed runs the same code, on emulated hardware. No station waits for a vehicle's answer: it goes on with its other work.

Hardware keeps no promise across a crash, so Skerry has two files for that. An induct station's `.belt` file lists the parcels that were admitted and have not left.
A robot's `.deck` file has its parcels' labels, and is written before each lift starts. A sensor, where there is one, overrules a file or a vehicle's word:

| with | what changes |
| --- | --- |
| a belt's scanner | Only a parcel that it sees is offered. |
| a sensor at a belt or a chute | A transfer counts once it has seen the parcel pass, even if the vehicle has fallen silent. A belt that can take parcels back first waits until the vehicle has ended its pick, or has given no sign of it for 13 s and the time of a lift, or is by then halted with a load. A drop that it has not seen ends `unconfirmed`, unless the eject station has stopped or been cut off meanwhile: the chute then counts as having no sensor. |
| a belt that sees its parcel wait | No pick begins until the parcel is there. The station waits 4 s for it, loads up to four others, and tries again. After `give_up_s` of that the task ends `no_robot`, and so it does after a pick of nothing, unless the belt can withdraw the parcel. A robot that was killed as it was told to pick still picks, even if it has lost its files. |
| such a belt that can also withdraw a parcel | A loading whose robot stays away, or has lost touch with its vehicle, goes to another robot, after 13 s and the time of a lift. That takes 60 s more if the lift had begun. A parcel that a vehicle with no load sensor has missed is offered again, twice at most. So is one whose pick has finished empty while the belt's controller was down, once a scanner or [a person](../docs/runbook.md#a-belt-has-lost-a-parcel) has seen it. |
| a vehicle's load sensor | A lift counts only once it agrees. After a restart the robot can tell whether a lift was made. A vehicle whose load has been missing for 5 s, or has another unique `loadId`, visits a reject lane. One that only says nothing of its load still unloads at a chute with a sensor. |
| a vehicle that reports barcodes as `loadId` | A load that is another parcel goes to a reject lane, the robot logs `wrong_parcel`, and the task ends `unconfirmed`. A `loadId` counts as a barcode if another parcel of that belt has it, even one that was saved later, or if the vehicle has reported a right one since its robot started. A number of up to three digits never does. |
| a scanner on the deck | A parcel is still delivered after the `.deck` file has been lost. |

##### What shows a delivery

A vehicle with no load sensor says the same whether it lifts a parcel or nothing, and a parcel can fall off on its way. So each step takes a sensor, and the ledger keeps that evidence.

- `picked_up` takes the belt's sensor or the vehicle's. Without one the task reads `waiting`, even while it is carried.
- `delivered` takes the vehicle's sensor or the chute's. Without one the task ends `unconfirmed`, and its induct station logs `parcel_unseen`. `skerry status` then names it for 15 minutes.

A VDA 5050 vehicle's `loads` may come 3 s late. So its drop waits for a state that it has made after standing at the chute for 3 s. That takes 5 s if it lists no `stateRequest` that it answers, and about 30 s if it answers none and lists no `factsheetRequest` either. The states' timestamps show which of them a stalled link has held back, so the vehicle's clock has to run, but need not be right. `trust_lifts` spares the wait. So does a chute's sensor, if the vehicle shows no load.

A load sensor on the vehicle is the best choice, since each of the others can fail to tell:

| the sensor | has not seen a parcel |
| --- | --- |
| the belt's | whose belt's controller restarted in the pick, or whose induct station died in it and was then retired or lost its files |
| the belt's, with several berths | that is loaded after another robot's pick was given up or withdrawn, since that vehicle may yet lift by itself. This lasts until that robot is back and has cancelled the pick, or is removed from the plan. Move its vehicle out of the berth before you remove it. |
| the chute's | whose eject station stopped in the drop, or that [its counter can't tell from another](3106-transfers-and-vehicles-in-full.md#a-driver-of-your-own) |

If neither your vehicles nor your chutes have a sensor, you can put `trust_lifts = true` at the top of each robot's file. Its vehicle's word then counts wherever no sensor can tell, so **a parcel that has fallen off reads `delivered`,** and so does a pick of nothing at a belt with no sensor.
It never stands in for a belt's sensor that has missed a pick, nor for a pick that the vehicle has not said it finished. A [stand-in](3106-transfers-and-vehicles-in-full.md#stand-ins-on-a-real-site) carries nothing real, and is trusted.

##### Faults in a transfer

This is how a task ends if its robot stops in a loading, with `trust_lifts` where there is no sensor. A quick restart of the station changes nothing, even with an empty disk, except that `carrier_lost` may become `unconfirmed`.

| the robot stops | and | no sensor | a load sensor | a belt that sees and withdraws parcels |
| --- | --- | --- | --- | --- |
| before it is told to lift | anything | `delivered` | `delivered` | `delivered` |
| as it is told | restarts | `unconfirmed` | `delivered` | `delivered` |
| in the lift, or as it ends | restarts | `delivered` | `delivered` | `delivered` |
| as it is told, or in the lift | loses its files, or stays away | `unconfirmed` | `unconfirmed` | `delivered` |
| as the lift ends | loses its files, or stays away | `unconfirmed` | `unconfirmed` | `carrier_lost` |

At a [blind stand](3106-transfers-and-vehicles-in-full.md#blind-stands), a pick that the restart has cut short ends `unconfirmed`, even with a load sensor.
A VDA 5050 vehicle with no load sensor may [forget a lift](3106-transfers-and-vehicles-in-full.md#picks-and-drops) that its robot's restart has cut into. With no sensor at the belt, that task ends `unconfirmed`.
`skerry status` names a loading that is 10 s late, and a parcel that its belt has not shown for a minute.

The rest of this section describes stations with no sensor.

A task reads `picked_up` or `delivered` only once the lift has finished. Until then the
transfer is *in doubt*: a loading reads `waiting`, and a cancel gets 409 once the loading can no longer be called off. Either side may stop at any moment.

At the station:

- A loading starts only when the ledger has committed its carrier. So a station whose ledger can't commit loads nothing, and a `.belt` file that comes back old, empty or damaged gives no second pickup.
  The ledger also has the diversions that such a file lacks.
  At its start a station also asks all vehicles whether they have picked a parcel that its file lists, since a ledger with no mirror may be old too. Such a task ends `unconfirmed`, unless the parcel reaches its chute.
- Until the vehicle has been told to lift, the station can *call the loading off*, and give the parcel to any robot. It does so if the commit takes over 3 s, the robot is drained, or the vehicle doesn't confirm within 1 s of the commit.
  Those times grow after a call-off, but a dock link's round trip has to take under 2 s. `skerry status` names one that takes over 1 s.
- If a chute fills or is drained before an ordered drop has begun, the carrier goes on to another after about 20 s. Only its word shows that it still has the parcel, so if it is then lost, the task ends `unconfirmed`.
- Any other transfer that has been ordered stays with its vehicle, which comes back for it if need be. The station can't check a vehicle's "not moved", so the parcel is never given to another robot, and can't be cancelled.
  A drained robot does not come back for a loading, which then ends `unconfirmed` after `give_up_s`.
- The belt refuses a task that was among its last 4,096 handovers or diversions. A label holds the task's id, of which the barcode is the first part.

When a lift goes wrong:

- A lift that fails is tried again, except for a pick at a [blind stand](3106-transfers-and-vehicles-in-full.md#blind-stands). After 60 s the vehicle gives it up, logs `lift_given_up`, and leaves its berth.
  It takes no parcel until its robot is restarted. With a load sensor it then does that lift, if the station still orders it. Without one it goes to a reject lane first.
- A vehicle with `load_sensor` that says nothing of its load for 60 s of a drop visits a reject lane and works on. The task ends `unconfirmed`.
- A lift is [ordered again only if it is known to have moved nothing](3106-transfers-and-vehicles-in-full.md#picks-and-drops).
- At a belt that is first-in, first-out or can take a parcel back, a late pick could get another parcel. So after a restart or a pause, and in a pick that is 13 s late, the robot asks its station before it goes on.
  If the station refuses, or is silent for 60 s, the pick is abandoned. A vehicle with no load sensor then visits a reject lane.
  With several berths a loaded one does too, since its load may be another's, but it bears a silence of 5 minutes. The station refuses it if a later parcel has left whose own vehicle has not shown it.
- A restarted robot asks the chute before it orders anew a drop that a VDA 5050 vehicle with no load sensor has given up. If that is full, drained or not clear, it visits the reject lane, and the task ends `unconfirmed`.
- A robot that can't write its `.deck` file leaves its berth until it can.
- A pick at a station that a new plan removes is cancelled, and whatever is aboard goes to a reject lane.

After a robot's restart:

- The vehicle has to bear out its `.deck` file, by its last lift (whose id ends every `orderId`), its `loads` and its position. With `unique_load_ids`, its `loadId` will do.
  If it doesn't, the robot logs `deck_not_true`, and takes whatever is aboard to a reject lane before it is loaded again. A task whose transfer that leaves in doubt ends `unconfirmed`.
- A vehicle forgets its `orderId` when it is switched off. So without such a `loadId`, it rejects its parcel after every power cut. Unless its load sensor has proved itself or `load_sensor` is set, it visits a reject lane even when it is empty or new.
- A vehicle with no load sensor makes no pick that it agreed to before the restart: its file may be old, and the pick already made. If it had been told to lift, that task ends `unconfirmed`.

What no driver can know without a sensor:

| what happens | what follows |
| --- | --- |
| The vehicle has not said that it moved the parcel within `give_up_s`: it is gone, has lost its record, or can't lift. For a revoked robot's loading, within 15 s. | The task ends `unconfirmed`, which a later delivery corrects. The parcel may still be on the belt. |
| A parcel is taken off the belt by hand, or falls off a vehicle that doesn't report `loads`. | It goes unnoticed, unless the pick fails. |
| A parcel is taken off a vehicle by hand at the chute, while its drop is under way or keeps failing. | It counts as dropped. Put it down that chute, or move the vehicle off that cell first. The task then ends `unconfirmed`. |
| A site's only induct station in service gets both its files back from a snapshot, and no [witness](3101-the-ledger-in-full.md#restored-disks) shows that. | A later loading is ordered again, unless its vehicle runs and still has it among its last 64 transfers, and the station's key is the same. |

## Transfers

### The way back

Each loading has a number, which the parcel's row keeps. The number is part of the hold's name and of the token, and a carrier shows it when it asks for a permit or reports a rejection.
The ledger ignores a lower number than the row's, so an old loading can deliver nothing, even if the same robot gets the parcel again.

A controlled belt takes a parcel back in three steps (`withdrawal.py`).

1. The vehicle has finished its pick and shows no load, or has long been silent. The belt withdraws the parcel.
2. A sensor, a scanner or [a person](../docs/runbook.md#a-belt-has-lost-a-parcel) says that the parcel is on the belt.
3. The ledger commits the next number, and the parcel is offered again.

There is no way back once a chute has a permit for the parcel, or after the third pick that has missed it.
So a vehicle with no load sensor stays in its berth for up to 60 s while its belt can't be read.

### Several berths

A vehicle can finish a pick while its robot is down, and a belt may give it the parcel that was presented for another berth. Until that robot answers, it is a *rival*.
The belt goes on loading meanwhile, but only a vehicle's or a chute's sensor then shows who has a parcel. The rival's own load counts only if every later parcel was shown by its own vehicle.

### Several load positions

A *load position* holds one parcel. The deck's file has a record for each, and the vehicle makes one lift at a time. A pick goes to the first free position, and a drop is made from the one that has the task's parcel.
Each parcel has its own hold, carrier, token and permit, so a station sees only ordinary transfers. A vehicle takes a further parcel only if all of this is true:

- The plan gives it the position, and its driver senses each position by itself. Stacked loads can't be sensed so.
- It stands at the belt that has loaded the others, and has not been to a chute since. That belt is no blind stand.
- Its sensors have shown each parcel aboard, and none is in doubt.

A chute's sensor can't tell which parcel it gets. So while others are aboard, a drop counts only once the vehicle has shown that the right position is empty and the others are not.
If its robot stops in such a drop, the task stays open until the robot is back.

A change on one position that no lift explains puts every parcel in doubt, since a parcel may have slid onto another. All go to a reject lane, unless a scanner on the deck reads their labels.
A lift that a restart leaves in doubt costs only its own parcel.

## VDA 5050 vehicles

### Sharing a floor

A site with two or more of these vehicles has traffic control: `skerry init --inventory` and `skerry plan apply` add `[equipment.traffic]` and `[equipment.scanner]` to `site.toml`.
Those describe a body of 0.7 m with no warning field. **Put your vehicles' [data sheet](../docs/scanners.md#what-promise-9-assumes) in their place**, since the speeds that keep them apart follow from it.

```toml
[equipment]
accel_m_s2 = 2.0
turn_s = 0.5
[equipment.traffic]
[equipment.scanner]            # body_m, side_m, front_m, response_s, brake_m_s2, top_m_s and more
warning_field = false          # a table that leaves this out says that the vehicles have one
```

Until you apply such a plan, a node that finds such a vehicle in a robot's file on its computer assumes those defaults, and logs `traffic_control_not_in_plan`. If no induct station finds one, the vehicles only crawl, and have that as their fault.
A floor with [no room for lanes](../docs/layout.md#floors-that-are-refused) is refused by `skerry plan apply`, and by each robot at its start.
If you edit the robots' files only on their own machines, write both tables yourself.

Creeps cost most on tracks with sharp junctions. Sixteen virtual vehicles delivered about 300 parcels an hour on `racetrack.lif`, where ideal ones deliver 400.

If the vehicles keep clear of each other by themselves, write `steers_round = true` in `[equipment]` in place of both tables, or give `skerry init` the option `--steers-round`.

With traffic control, an order releases just what [the pilot](../docs/scanners.md) allows, which is two or three cells, and has no horizon.

| the pilot wants | the order has |
| --- | --- |
| a speed limit, or a creep | `maxSpeed` on every edge. A creep is a short edge between two made-up nodes. |
| no corner to be cut | `allowedDeviationXY = 0`, and `rotationAllowed = false` on the edge after a corner. A layout's curve is a row of straight edges. |
| the vehicle to back up | An edge whose `orientation` is π. All others have 0. |
| a turn on the spot | A node with `theta`, at the place of the one before. |
| the vehicle to stop | `cancelOrder`. It counts once a state shows it, or a later request, and the vehicle stands. |

The vehicle has to stop within 5 cm of a node, and to list the instant actions that it gets. It should report `velocity`, and once a second as it drives.
An order that is refused, lost or cancelled gets no update. The pilot begins another where the vehicle stands.
The layout's required actions, and its heights, stay on their nodes and edges. An edge's action that lets the vehicle drive is repeated on each part of that edge.

The driver itself moves a vehicle in only two cases, both at creeping speed: to the place and heading of a lift or a charger from within 0.15 m, and out of an aisle that has been closed. The pilot doesn't pause those turns, so leave room for one wherever a station has a heading.

A vehicle gets no work, and has the fault `factsheet`, if:

- it takes no `maxSpeed`, `orientation` or `theta`, or is only `PHYSICAL_LINE_GUIDED`;
- its `speedMin` is above the speed of a creep or of backing up;
- its `accelerationMax`, `width` or `length` is above the plan's, or its `decelerationMax` is below `brake_m_s2`;
- an edge of the layout asks for an orientation.

The robot's log names the cause and the remedy. One that turns out to ignore `theta` works on, but **may touch another as it turns,** and has the fault `ignores_turns` until its robot restarts. A vehicle that can drive faster than `top_m_s` is kept to that.

### Routes

This section is about sites without `[equipment.scanner]`. Only its last three paragraphs, on faults and doors, apply to the others too.

An order releases about 8 m of the way, or two edges of a LIF layout, and order updates add to that as the vehicle drives. So a vehicle whose robot hangs soon stops. If the robot dies, its last will is a `cancelOrder`. SIGTERM first lets a pick or a drop finish, for up to `handling_s` and 5 s more.
Orders have no horizon. A vehicle that takes no update stops at the end of each part, and gets the next as a new order. On a layout, orders have its ids, speed limits, curves and required actions.

With [`[equipment.traffic]`](../docs/traffic.md), the vehicle follows the lanes and lines. Once it has stood for 4 s, or 1 s with something in its protective field, its robot takes the next cell for occupied, and waits or plans round it.
Without that table it takes the shortest way. If it stands for 10 s, or 30 s while it says `driving`, its order is cancelled and given anew. If that gets it nowhere, its routes avoid that stretch for five minutes.

A stop by the protective field or the bumper is never taken for an emergency stop, whether the vehicle says `fieldViolation` or `eStop: AUTOACK`. After 15 s in one place, `skerry status` says that the vehicle is blocked, and where.
A vehicle has arrived once it is within 0.15 m of its last node, or has reported that node. One that is stopped short of it gets further orders, and no lift.

A vehicle is left to wait while it is in one of the layout's required actions, such as opening a door, and while an elevator takes it to another map. After two minutes it gets a new order, and each further attempt has two minutes more.
An action that lets it drive is not waited for once it has left that node. On a layout with several maps, the vehicle has to give its `mapId`.

A vehicle that has got nowhere for two minutes is *stalled*: its robot gives up its claims, so that others come. A wait for a charger doesn't count, nor does the facility's emergency stop (`REMOTE`).

### What is sent again

The robot compares what it wants with each state, and sends again whatever has had no effect: after 1 s, then after twice as long each time, up to 2 minutes.
After 20 attempts, which take half an hour, it stops, and the vehicle keeps its last order. Attempts begin anew when the vehicle gets nearer or gets another goal, and when it comes back from manual mode, a pause, a fatal error or a broken connection.

A vehicle that is not in an automatic mode is sent nothing but the last will. A paused one gets no order or cancel. A `FATAL` error that is about an order doesn't keep it from getting the next.

States are asked for less often the more requests the vehicle lists, so that its state stays under about 70 of them. In version 3 they are cleared. A vehicle may ignore `stateRequest`, send nulls, and run other tools' actions.

### Picks and drops

A lift is an order with a `pick` or a `drop`, whose `stationName` is the station, or `reject`.
A drop into a reject lane is ordered at its chute's node. It has `[vehicle.reject_parameters]`, which are `stationName = "reject"` by default, and of a layout's parameters only `lhd` or `loadHandlingDevice`, `loadType` and `loadId`. If the factsheet lists only the other of those first two names, every lift has that one.
If the factsheet or the layout would make a reject look like a delivery, or the drops at two chutes alike, the vehicle gets no work and has the fault `factsheet`.

| the vehicle | what follows |
| --- | --- |
| says `FAILED`, or shows that the order never came | The lift is ordered again, [for up to 60 s](3106-transfers-and-vehicles-in-full.md#transfers). A failed or cancelled lift may have moved the parcel, so `loads` decides, in a state that is [proven](3106-transfers-and-vehicles-in-full.md#how-a-state-is-dated) to be 3 s later. Without `loads`, the vehicle can't tell what came of a pick. |
| is moved from its chute in a drop, while it is stopped or across a gap in its states | The drop is cancelled. It is ordered again at the chute if `loads` still shows the parcel after 3 s there. Otherwise the vehicle can't tell. It can't tell either if it was moved by over 0.3 m, but still counts as being at the chute. A gap is a broken connection, a restart of the robot, a state with no position or no `safetyState`, or a `headerId` that is not the next. |
| loses its load before it shows the order to drop | It can't tell. |
| says `FINISHED` | It is never ordered again. |
| has ended it, but `loads` disagrees for 3 s | It gets no order until `loads` agrees. Otherwise look at its deck and restart it. One that always says `loads: []` needs `ignore_loads`. |
| forgets it in a restart, a cancel or a broken connection | `loads` decides, if it has shown earlier lifts promptly or `load_sensor` is set. |
| restarts or reconnects in a lift, and says `loads: []` | That counts only after 3 s. After a restart it shows a delivery only if `load_sensor` is set. |
| can't tell what came of it, or lifts for another tool | It visits a reject lane, and a transfer in doubt ends `unconfirmed`, unless the belt still sees the parcel. After three such lifts with no good pick between them, it is stopped until it is restarted. |

A vehicle that reports no `loads` needs [a sensor at its chutes, or `trust_lifts`](3106-transfers-and-vehicles-in-full.md#what-shows-a-delivery). Otherwise its tasks end `unconfirmed`.

`load_sensor` and `unique_load_ids` are safe when false, and then cost a trip to a reject lane at the first start and after a power cut. Skerry can't check them.
A vehicle also goes there if its sensor has lost a parcel that it never dropped.
One that fails, refuses or never ends that drop may still be loaded, so after 60 s it is out of service. Put any box on its deck and restart its robot: it drops that, and goes to work.
With `load_sensor`, a state that has no `loads` means an empty deck, except in a drop into a chute. A vehicle that can't drop nothing needs that setting.
Don't set it for one that may take an order before it knows its load: after a restart in a pick, it would be told to pick again.

### Load positions

A vehicle can carry up to four parcels, if each lies on a position that it loads, unloads and senses by itself. Loads must neither rest on each other nor move up from one position to another.
Give its robot `load_positions = 2` in `site.toml`, and name the positions in its own file:

```toml
[vehicle]
load_positions = ["front", "back"]
```

Each pick and drop then has that name as `lhd` (`loadHandlingDevice` in 3.0.1), and is judged by the load with that `loadPosition`. Change the list only while the vehicle is empty.

| the vehicle | what follows |
| --- | --- |
| reports no `loads`, or a load with no `loadPosition` | It carries one parcel at a time, on the first position. |
| lifts at another position than it was told | Nothing is delivered. It stops with the fault `load_sensor` until it is restarted, and whatever is aboard goes to a reject lane. |
| reports two loads on one position, or one on a position that has no name | It stops with that fault until the load is gone, and the rest goes to a reject lane. |
| has a factsheet without that parameter, or with other `loadPositions` | It gets no work, and has the fault `factsheet`. |

### How a state is dated

A stalled link delivers old states. So a state counts as no newer than the one before it, unless its `timestamp` has run on, or it shows an order or an instant action that was sent later. The vehicle's clock need not be right.
A vehicle with no running clock that lists no instant action waits over 30 s before each drop, and can't tell what came of a lift that fails.

### Charging

The robot decides when and where to charge. For that it needs chargers on the map, and `[equipment.battery]` in `site.toml`. It sends `startCharging` on a charger, which counts as taken if it gives nothing for 30 s.
To leave, it sends `stopCharging`, and the order once the vehicle has stopped charging or 10 s have passed. A battery that takes no more at 60% or above counts as full.
A vehicle may also charge by itself, from a pad in a berth. Once it has taken an order there and has gone on charging, it is no longer waited for.

### The factsheet

It is read from its topic, or asked for. A vehicle that has none is taken to have no limits.

| in the factsheet | what the robot does |
| --- | --- |
| lengths of ids, arrays and messages; numerical ids; intervals; top speed | It keeps to them. Ids have up to 36 characters, and can be as short as 9 digits. A layout's ids can't be changed. |
| optional parameters | It sends only those that are listed, except `nodePosition`, and fills in the common ones that are required. It logs `factsheet_not_met` if that leaves out a heading, a layout's speed limit or anything required. |
| actions | It sends only those that are listed, in their scope and with their parameters. `action_parameters` are always sent, and so is `cancelOrder`. |
| charging levels (version 3) | They count as flat and as full. |

## Drivers

### A driver of your own

Name a `skerry.drivers.Driver` in an entry point of your package, in the group `skerry.belts`, `skerry.chutes`, `skerry.vehicles`, `skerry.docks` or `skerry.radios`.
It has the type of the table's settings, and a function that opens the hardware without waiting for it. [examples/light_barrier](../examples/light_barrier) is a whole chute driver.
A driver counts as real. Give that of a vehicle which moves nothing `is_stand_in=True`, so that [a real site refuses it](3106-transfers-and-vehicles-in-full.md#stand-ins-on-a-real-site).
A belt whose driver has no `open`, or has `scan_head`, is first-in, first-out whatever the plan says.

| for | methods | take care |
| --- | --- | --- |
| a chute | any of `is_clear`, `is_full`, `open`, `has_passed`, `can_tell`, `close` | `has_passed` gives `None` when it can't tell. `can_tell` gives `False` while it couldn't, if a short wait will mend that. `ParcelCounter` does both for a sensor that only counts. |
| a belt | any of `is_clear`, `admit`, `open`, `close`, `divert`, `has_passed`, `is_waiting`, `scan`, `scan_head` | Each order may be repeated, also after a restart, except the `divert` of an unknown head, whose task is empty. `divert` must do nothing if its parcel has left. No pick begins while `is_waiting` gives `False`, and `None` means that it can't tell. `scan` may show a parcel that has no task yet as `Label(barcode, NOBODY, NOBODY)`, which lets an [undated submission](3111-the-apis-corners.md#tasks-that-ended-long-ago) in. If no vehicle can get a parcel after `close`, and the belt still tells of it, set the attribute `withdraws = True`: a loading whose robot stays away, or whose pick misses, is then [made again](3106-transfers-and-vehicles-in-full.md#the-way-back). A first-in, first-out belt with no `scan_head` needs `divert` and a sensor, or it is a [blind stand](3106-transfers-and-vehicles-in-full.md#blind-stands). Unless the belt can tell vehicles apart, it must not be clear from `open` to `close`. |
| a vehicle | `speed_m_s`, `on_plan`, `pursue`; perhaps `follow`, `fault` | `pursue` is called about 20 times a second, with the same `Lift` until that is done, and again after a restart. Carry each id out once. Give the latest as `Pose.last_lift`, or one that begins with `unknown` if the vehicle has forgotten it. List the picks that it has finished in `Pose.finished_picks`, or `trust_lifts` can't vouch for one that ended while its robot was down. Name a pick that has failed in `Pose.fumbled_lift` before you try it again. With [several load positions](3106-transfers-and-vehicles-in-full.md#several-load-positions), give a `Sensed` for each in `Pose.positions`, from the first pose on, and lift at `Lift.position`. Set nothing in motion if `Place.may_move` is false. |
| a dock link or a radio | `send`, `fileno`, `drain` | A dock link's `send` takes a node and a message, and a radio's only a frame. An `OSError` there counts as a loss. A radio may also have `sleep_through` and `answer_to`, by which [most frames wake nobody](3105-the-auction-in-full.md#gossip-gossip). |

[transfer/hardware.py](../src/skerry/transfer/hardware.py) describes each call of the first three.

A belt's or a chute's driver has a thread of its own, so it may wait or raise. A failed order is repeated, and meanwhile no lift begins or counts as done. A pick that fails meanwhile waits, for up to `standstill_max_s`, if its vehicle has a load sensor.
After 3 s `skerry status` names the fault. A chute then counts as full, so [its parcels go elsewhere, or end `chute_full`](../docs/chutes.md#full-and-drained-chutes). One that is only slow to `open` or `close` has 15 s before that.
The other drivers must return at once. One that raises ends its process, and one that hangs pauses it, which the site bears like any crash or pause.

Put a chute's sensor near its mouth: the next drop waits until it has seen the last, for up to 10 s. After that the vehicle's word no longer counts.
A sensor that only counts can't say which parcel it saw while another's drop is in doubt there, in its station's first minute, a minute after the drop's order, or across a restart of its controller. The chute then counts as [having no sensor](3106-transfers-and-vehicles-in-full.md#what-shows-a-delivery), until it has been idle for 10 s.
A drop stays in doubt until its vehicle says that it no longer has the parcel, or its robot is removed from the plan. `skerry status` names a robot that keeps the chute blind.
A vehicle that has neither a load sensor nor `trust_lifts` waits at the chute until the first minute, or the one after another's drop, is over, unless its battery is low.

If a loading is given up at a belt that has `close` or `divert`, whatever its vehicle lifts later goes to a reject lane.

## Sorting to chutes

### What a carrier does

No robot is on the wire, so only a station can tell a carrier where else to go (`robot/course.py`).

| its chute | the carrier |
| --- | --- |
| is full, drained or no longer the task's, and another can take the parcel | is sent to that one. Its time for the trip begins anew. |
| is full or drained, and no other can | leaves the berth, waits off the lanes, and asks again every 10 to 20 s (3 s if robots form no lines). That time doesn't count towards `overdue` or `carrier_lost`. |
| has no place in its line, or another robot says by radio that it is crowded, full or drained | asks the way at a chute that is at least 20 m off, so that no crowd forms (`robot/crowds.py`). It waits there while all its own chutes are blocked. Only solid robots whose task has other chutes do this. |
| is out of service, like all the others | is turned away when it next asks, and takes the parcel to the reject lane. The task then ends `chute_full`. If the carrier never comes, it ends `carrier_lost`. |
| is silent, or can't reach the ledger | asks the way at the nearest other chute, once a minute. If the task has other chutes it first asks after 10 s. If it gets no answer there, it next tries the task's own chutes, and then the second and third nearest. From a dead chute it drives straight on to the next, and after a minute's wait also to ever farther ones. After 405 s at a chute that can't reach the ledger, it also asks at an induct station. |
| has been removed from the plan | asks the way at the remaining chutes in turn. |

These questions renew [the carrier's lease](3101-the-ledger-in-full.md#when-no-receipt-comes), so it is not taken for lost. But if it is only ever sent back to a chute that is free, as when that one's dock link is dead, only its first question does. Once a carrier has been kept waiting for a minute, `skerry status` says so.
If a wait or a detour leaves it too little charge, it charges with the parcel aboard, and a restart does not make it forget that. Its task then reads `overdue`, but is not given up before the whole fleet could have had a turn on the chargers, or for 30 minutes.
A chute counts `chute_full_s` itself, and begins again when its station restarts. An induct station that can't reach a chute learns its state by way of its mirrors.

### First-in, first-out belts

By default a belt can present any of its parcels, and two that came within a second may leave in either order. On a real site, though, [a belt with no driver can't](3106-transfers-and-vehicles-in-full.md#stand-ins-on-a-real-site). With `skerry init --belt fifo`, or once you have added `belt = "fifo"` to a table `[equipment]` in `site.toml` and applied the plan,
only the parcel at the *head* is loaded or diverted, so the order is exact. The station scans the head each time, since parcels need not stand in the order of their requests. A belt with no scanner there goes by the order in which they were saved, and may be a [blind stand](3106-transfers-and-vehicles-in-full.md#blind-stands).

| the head | what happens |
| --- | --- |
| has no chute or overflow that can take it | Once that has lasted for `blocked_head_s` (15 s), counted from before it reached the head, it is diverted. It ends `chute_full`, or `eject_down` if its chute [has been silent for a minute](3101-the-ledger-in-full.md#an-eject-station-that-is-dead). |
| has no task yet, was refused, or can't be read | It is diverted after standing there for `blocked_head_s`, and the station logs `parcel_diverted`. If it has a task, or gets one later, that ends `no_robot`. |
| was cancelled | It is diverted at once. The cancel held from its 200, and freed the task's place in `queue` then. |
| waits for a capable robot, or for one that crashed as it was told to lift | Those behind it wait too, until its task ends or its loading is [withdrawn](3106-transfers-and-vehicles-in-full.md#transfers). |
| is empty for 30 s | A parcel that should have come ends `no_robot` after `give_up_s` of that. |
| had a pick that no sensor has shown | A belt with no scanner there is told to divert it before the next pick, in case the pick has missed it. A blind stand waits for its delivery. |
| has had more than `queue` parcels in a row that were saved after another | That parcel counts as missing, and ends `no_robot` unless it comes within `give_up_s`. |

A priority or a near cutoff lets no parcel overtake. It passes to the parcels ahead, so that the belt gets robots before other belts do.

### Blind stands

A *blind stand* is a first-in, first-out belt with no scanner at its head, unless it both senses picks and diverts parcels by itself. A stand with no controller is one. Only the order of its parcels shows which one a pick gets.
Whoever fills it has to keep that order, and Skerry can't notice a mistake in it:

- Send one submission or one batch at a time. **After a 503 or no answer, repeat it until the answer is clear, and submit nothing else there meanwhile.** It may have been saved, and then has its place.
- Put a parcel at the back once the answer shows its open task. A 200 may show one that has ended, and the parcel then needs a higher `attempt`.
- Take no parcel off without cancelling its task.

The next pick waits for proof that the last parcel has left:

| the parcel at the head | the stand |
| --- | --- |
| was picked, by a sensor or with `trust_lifts` | goes on |
| was picked, and no sensor has shown that | waits until it is delivered, and stops if its task ends in any other way |
| was cancelled or diverted | stops. Until such a parcel's turn comes, those ahead of it are loaded. |
| had a pick that failed or was cut short | stops. The pick is not repeated, since the parcel may have fallen off. Its task ends `unconfirmed`. |
| has a loading whose vehicle never tells | stops once that task has ended `unconfirmed`, after `give_up_s` |
| was submitted while an earlier attempt of its barcode waited there | stops, since one parcel may have been scanned twice. If so, cancel the task. |
| is unknown, since the ledger has lost tasks | stops |

A stopped stand offers no parcel to the robots until [a person has said which parcel is at its head](../docs/runbook.md#a-stand-has-stopped). The stop outlasts a restart and a lost disk.
It still takes tasks while it has room, and diverts none as a blocked head. If nobody comes, they end `no_robot` after 90 minutes (`no_robot_s` and `standstill_max_s`).

A program passes the person's word on with `name_head` in [the client](../docs/client.md), or with `POST /v1/station/head` at that station, which needs the role `operate` and [a stamp](3111-the-apis-corners.md#late-copies).
The body is such as `{"stop": 4294967999, "head": "P-7"}`, with a null `head` for an empty stand. `stop` is the `stand_stop.stop` of `GET /v1/station`, from before the person looked.

| the word | the answer |
| --- | --- |
| names the first parcel whose task waits, or says "empty" while none waits | 200, and the stand goes on. A repeat gets 200 too, and ends no later stop. |
| names a parcel that has no waiting task | 409: take it off. |
| names a later parcel, or says "empty" while a task waits | 409, which names the expected parcel: put that first, or cancel its task. It also says where the named parcel belongs. A barcode that was submitted again has the place of its new attempt. |
| is for another stop, as when a further task has ended since | 409: look again. |

A controller with a scanner at the head needs none of this.

## Bodies, berths and batteries

### Berths
An induct station starts one loading at a time, each with its own award and token, and up to `berths` of them overlap.
A crash in one berth blocks only that berth. Nothing about tokens or the ledger depends on the number of berths.

With a swap time, a robot that waits beside a station has no dock link, and the station can't see it. So a robot keeps a berth only while it can be served (`robot/berth_yielding.py`).
A carrier that is not unloaded within 5 s goes to the back of the line, so that a parcel whose ledger is away holds up no other. It stays if its battery is low, or if a one-way aisle gives it no way straight back.
An eject station says that a late carrier is not there only once its berth has been unused for about half a minute (`eject/berth_queue.py`).

Two things follow. A carrier in a long line may be shown as overdue. And at an eject station that is never idle, a lost carrier's parcel stays overdue for up to half an hour.
