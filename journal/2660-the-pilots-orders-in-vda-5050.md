# The pilot's orders in VDA 5050

## The problem

[The pilot](2500-the-pilot.md) kept only the test bed's vehicles apart. The driver of real ones found its own ways and released 8 m of them, so they touched and deadlocked ([bug 2021](bugs/2021-real-vehicles-touch-and-deadlock.md)).

## What the specification allows

These were read in the texts of 2.1.0 and 3.0.0. None has been tried on a physical vehicle.

| need | the specification | the driver |
| --- | --- | --- |
| A creep | `maxSpeed` is the permitted speed on an edge, but is optional. Nothing bounds an edge's length from below. | It refuses a factsheet that doesn't list it. |
| Reversing | A tangential `orientation` of π means backwards. With none, the vehicle may choose. | Every edge that has a length has 0 or π. |
| A turn on the spot | There is no such order. A node's `theta` has to be assumed on that node. | It sends a node at the place of the last. |
| Straight lines | A vehicle may cut a corner within `allowedDeviationXY`, and turn on an edge unless `rotationAllowed` is false. | It sends 0, and false after a corner. False on every edge would stop a vehicle at each bend of a curve. |
| A cancel | The vehicle may drive on to its next node. The action is FINISHED once it stands, and FAILED if it had no order. | Either status confirms it, in a state with no nodes and no driving. |
| No update after a cancel | Only version 3 tells the vehicle to refuse one. | An order gets none once the connection has broken, or the vehicle has dropped nodes. It would otherwise skip a creep. |
| The order of messages | MQTT promises it only within a topic, and orders and cancels have two. | It relies on one connection keeping its order. A vehicle that is busy with an order that is not the pilot's present one is cancelled again. |

## Decisions

- **No horizon.** The driver sends none on other sites either, since some vehicles stitch an update to its end. The pilot doesn't know a cell's limits until it releases that cell.
- **The chassis is told the aim with each order.** The first design gave it only the order, as the test bed's chassis needs no more. A parcel that left the deck while the pilot drove a pushed vehicle back to its chute would then have gone unseen, and the empty deck would have read as a delivery.
- **A lift hides its moves from the pilot.** A fork may take a vehicle 3 m off its cell. The pilot would drive it back, and so cancel the lift. Its progress therefore stays as it was until the lift is over, or has to be ordered anew at its cell.
- **`lastNodeSequenceId` alone doesn't show progress.** A vehicle keeps it from its previous order, and after backing up the same node can have the same number. The count of `nodeStates` has to agree.
- **A vehicle has 2 s to set off** before it counts as barred, unless its field is violated. The pilot cancels after 0.8 s, which is less than some brakes take to release. This is a guess.

## What was measured

Sixteen virtual vehicles ran for ten minutes with real nodes and Mosquitto, and had 150 s more to finish. They are discs with a protective field and no warning field, and their rig counts no contacts. Each row is one run, with no radios at the chutes.

| floor | parcels an hour | delivered | deadlocks | scanner stops |
| --- | --- | --- | --- | --- |
| a grid of 32 by 22, lines of 8 | 900 | 157 of 157 | 0 | 13 |
| the same, lines of 4 | 900 | 157 of 157 | 0 | 2 |
| racetrack.lif | 450 | 45 of 80 | 0 | 0 |

Without a pilot, the grid had 70 stops a minute with `[equipment.traffic]`.

**Following caused nearly all stops.** The pilot released a cell as soon as the vehicle ahead had been told to leave it, although that one might be creeping. In a run of two minutes that gave 165 stops. With `warning_field = false` it now waits until the cell has left the other's base, and the same run had one. The last of its 26 parcels came about 5 s later.

**The racetrack was too slow.** The straight lane creeps for a metre through the junction at x=22, y=26, and passes one vehicle in about 10 s. Robots also left a jam about 70 times in four minutes, and four carried a parcel for over five minutes without being held. They may take that queue for a jam, and drive another lap; this was not traced.

**A vehicle that ignores `theta` stalls on tracks.** The rig's vehicles did so at first. The pilot asks for a turn in parts, and waits to see each made. The driver now names that cause.

**The tests of lifts were run once with a pilot put before every vehicle.** No outcome was false. That found an action which lets the vehicle drive being taken for a door at a later node. It also showed that a vehicle gets no work if it lists no instant action, or if its messages take 12 s.
