# 4300. A delivery needs a sound history, and an empty deck needs a proof

## The problem
The VDA 5050 driver took an empty deck for a delivery, and kept a growing list of the cases in which that was wrong: 1106, 1741, 1923, 1925, 2005. Testers found another in each round, the last being [4001](bugs/4001-a-fallen-parcel-read-delivered.md). Picks had the same shape: the vehicle's own sensor decided that a failed pick had moved nothing (1129, 1121).

## Drops
`vda5050/drops.py` records the steps that the action has been in since the load was last shown. Four such histories deliver, and every other is doubt. `tests/vehicles/test_histories_of_a_drop.py` holds every sequence of up to six events against a physical model, for three kinds of vehicle.

| option | why not |
| --- | --- |
| Add `FAILED` and `WAITING` to the list of bad cases. | The next would remain. Writing the table showed three more: a parcel that is taken off after it has stuck, one that is taken off a held vehicle, and a vehicle that leaves `loads` out and finishes its repeated drop empty. |
| Believe a `FAILED` that follows Skerry's own cancel. | The cancel hides whether the drop would have failed, and a restarted robot can't tell which came first. |
| Believe an empty deck after an action was forgotten unheard. | It may have been forgotten as `FAILED`. |

## Picks
The driver never orders a failed pick again by itself. The robot stays in the berth, and is silent until its belt says that the parcel still waits. That takes 10 s, since the belt's sensor may lag too. Without that word it makes a drop at a reject lane.

Sending every such vehicle to the reject lane at once was simpler. But a robot's restart in a pick would then break up its trip, though a controlled belt knows the answer.

## Dates
Only an echo dates a state. Keeping timestamps as a hint of when to stop waiting was considered, and dropped: the hint also stopped the requests that bring the proof. A vehicle that lists no requests drops after the sensor's lag, and the state that shows the drop's own order is its proof.

## Cost
- A failed pick is repeated after about 13 s, where it took 3 s. At a belt with no sensor its task ends `unconfirmed`.
- At a chute with no sensor, a task ends `unconfirmed` if its drop is cut short between the parcel's leaving and the vehicle's `FINISHED`.
- A vehicle that lists no requests has no failed drop repeated.

## What can't be known
Each has a test of two histories in `tests/vehicles/test_what_stays_aboard.py`.

- 1926: a hand takes the parcel from a running drop, which then finishes. A fall within the sensor's lag before such a drop is the same.
- 1121: a sensor that `load_sensor` vouches for is dead, and the drop at the reject lane fails too. That looks like [4056](bugs/4056-an-emptied-robot-could-not-work-again.md).
