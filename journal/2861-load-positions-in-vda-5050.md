# Load positions in VDA 5050

## The problem

With two parcels aboard, "the deck is empty" no longer shows a drop, and a chute's sensor can't tell which parcel it has got. The driver has to say which position a lift is for, and to prove that only that one changed.

## What the specification says

These were read in the texts of 2.0.0, 2.1.0, 3.0.0 and the main branch after 3.0.1. None has been tried on a physical vehicle.

| matter | the specification | the driver |
| --- | --- | --- |
| Naming a position | `pick` and `drop` take `lhd`, which 3.0.1 calls `loadHandlingDevice`. | It sends the version's name, or the other if the factsheet lists only that. No setting or layout overrules it. |
| Reading one | `loadPosition` of a load takes the same values, and is optional for a vehicle that has one position. | A single load without it is on the first position, and the vehicle gets no second. |
| The valid names | The factsheet's `loadSpecification.loadPositions` lists them. | It checks the robot's file against that list. |
| An empty deck | `loads` is empty, and is left out if the vehicle can't tell. | As with one position. |
| Stacking | Nothing says whether one load rests on another. Two tiers of a shelf and a stack have the same geometry. | The installer names the positions, and thereby says that they are apart. |

## Decisions

- **The names come from the robot's file.** Taking them from the factsheet would save a line, but would allow stacks. A factsheet may also come late or in another order after a restart, which would renumber the parcels aboard.
- **The rules for a lift are unchanged.** They read the lift's own position where they read the whole deck. The other positions are watched in `transfer/`, as for every driver.
- **A load with an unknown position counts as being on every position.** So it can never make a drop look finished.
- **A restarted robot doesn't check a lift that its file shows as ended.** The vehicle still lists that lift, but not its position. Comparing it with the first position stopped a sound vehicle that had dropped from the second.
- **A lift at the wrong position stops the vehicle.** It will do the same again, and each time sends a parcel down a wrong chute.
- **A load that moves up is noticed only by its name.** A deck that is one conveyor may let go of the front load, and move the back one to the front. The positions then look as after a sound drop from the back. The first version read that as `delivered` unless `unique_load_ids` was set. Now any change of a position's `loadId` puts all aboard in doubt. With no ids nothing shows it, so the manual rules such decks out.
- **Loads may be anywhere while a lift runs,** since a parcel may cross one position on its way to another.

## Tests

`tests/vehicles/test_load_positions.py` runs the driver under the real transfer protocol, with a chute that only counts. `test_two_parcels_on_a_site.py` has real nodes, and kills the robot in each lift and each drive.
Its first version kept `handling_s = 1`. The station then sent the robot off with one parcel, since the restart had made the first loading outlast its time. That is safe, but depended on the machine's speed.
It then showed that a robot ended its dwell at the first moment without room. A driver that waits for its sensor reports no room, so a vehicle with a late sensor would never have carried two parcels, and one whose second pick was cancelled left without it. The room at the end of the pick now decides, and a robot that starts half loaded in the berth dwells too.
