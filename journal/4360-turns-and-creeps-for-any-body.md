# 4360. Turns and creeps for any body that the manual allows

**The problem.** Promise 9 broke on real nodes with vehicles that did only what the manual assumes (bugs [4031](bugs/4031-a-pushed-vehicle-keeps-its-old-speeds.md), [4032](bugs/4032-neighbours-that-turn-at-once-touch.md) and [4033](bugs/4033-smaller-vehicles-collide-at-a-crossing.md)). The test bed's vehicle filled its square, waited for a neighbour's turn, always finished a turn and its base, and was never touched by a person. It now does none of that.

## Two turns at once

A vehicle checks its circle, with a margin of 1.4 cm, as it begins each part of a turn. Of two that turn at once, take the one whose present part began later. It found the other outside that margin, and the other has been in one single part since. So they can't touch if no part takes a body through the margin of a neighbour's circle. `robot/pilot/turns.py` works that bound out for every size of body, and for every place at which a neighbour on a nearby cell may be.

| option | why it was not taken |
| --- | --- |
| Assume that a vehicle waits for a neighbour's turn. | No scanner can see a turn as it begins. |
| Refuse a sheet whose circles overlap. | That is the default sheet on cells of 1 m, and every layout of tracks. |
| Parts of 10°, as on tracks. | A corner comes up to 7 cm nearer in such a part. |
| Take turns by radio, or by the clock. | Silence looks like no neighbour, and an order may be late by any time. |
| Turn on shifted places, like the squares of a chessboard. | No shift parts all four neighbours. |
| Parts of 1.3° throughout. | It is safe, but makes 70 parts of a corner. |

A corner on the default grid has 14 parts for full squares, and 17 if the least size is not stated. With `body_m = 0.6` it has 4. The test bed's vehicle takes a tick of 50 ms or more for each part. A real one that settles after each will lose more, and that has not been measured.

## Smaller bodies

A vehicle doesn't know the size of the one that it may meet, so it has to creep wherever the margin of that one's field may be.

| least size | the creep at a right angle |
| --- | --- |
| `body_m`, as 0.5.0 took for granted | 18 cm |
| half of it, unless the sheet says otherwise | 53 cm |
| none | 88 cm, which ends beyond the middle of the crossing, where the vehicle may have to turn |

With no least size, a bend of 10° would also hide a body at 35 cm. So some least size is an assumption that the rules can't do without. The data sheet states it, and a factsheet that shows a smaller vehicle gets no work. Each robot could shorten its creep by a third from its own factsheet. That was not built, since stating the size gains more.

## What it costs

The figures follow.

## What was run

The counts follow.
