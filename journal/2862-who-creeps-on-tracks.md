# Who creeps on tracks

## The problem

Sixteen virtual VDA 5050 vehicles delivered 45 of 80 parcels on `racetrack.lif`, at 450 an hour ([the driver's entry](2660-the-pilots-orders-in-vda-5050.md)). `skerry sim` with the same data sheet and a perfect radio delivered 16 of 61.

## What the floor can deliver

A trip out and back is 164 m there, whoever drives it. These are single runs of `skerry sim` for 750 s, with belts that are never empty.

| vehicles | robots | deliveries an hour |
| --- | --- | --- |
| with holds, at 1.5 m/s | 16 | 402 |
| the same | 2 | 60 |
| with scanners and no warning field, which may drive at 1.31 m/s | 2 | 48 |

So 450 an hour is more than ideal vehicles deliver, and sixteen with scanners can reach about 320 if they never meet.

## Where the rest went

1. Two vehicles barred each other for good at the obtuse merge at x=42, y=26. That is [bug 2500](bugs/2500-tracks-that-overlap-jam.md).
2. The main lane crept for 5.6 s into x=22, y=26. A step took its rank from the next junction ahead, so the branch that leaves there, far from its next one, ranked as a main axis. Equal ranks both creep.
3. Both diagonals crept for 6.4 s into the middle of the floor, since the main axis had gone to the parking aisle.

## What was changed

- A step takes its rank from the nearest junction, behind or ahead.
- On tracks, the main axis goes first to a one-way track that runs straight through.
- Lanes that are not the main one are ranked among themselves, so that one of any two is spared its creep.

Any ranking is safe if all robots agree on it, so no proof changed. The main lane and one diagonal no longer creep, and the other diagonal takes 4.4 s.
On 26 of the fuzzer's layouts, navigators and pilots with a good radio delivered 193 parcels in place of 170. The three changes were measured only together.

With these changes, the pilot's fix of the obtuse merge and the one for `theta` below, the sixteen virtual vehicles delivered 56 of 80 on real nodes, with no deadlock and no scanner stop. The other 24 were still on their way or on their belts.

## What was not built

- **A slower lane near an obtuse junction.** At 0.6 m/s it would let the creeper go at 0.27 m/s in place of 0.18, by calculation, and would cost every vehicle on the lane 1.4 s.
- **A faster second half of an obtuse creep,** once the vehicle's nose is in the lane. It would save about 1.3 s of 7.

## Vehicles that ignore `theta`

Such a vehicle reports the node of a turn, and turns only as it begins the next edge. The pilot held that edge back until the turn was nearly made, and so ordered the turn for ever.
It now releases the edge at once after a skipped turn, and the driver logs that promise 9 doesn't cover this vehicle. Stalling it protected little, since it already made most turns in that way.
The first fix kept the stall where another track passes through the vehicle's circle. Seven of sixteen vehicles then stalled beside junctions of the racetrack, and 3 parcels were delivered.
