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
