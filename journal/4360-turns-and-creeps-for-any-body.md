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

Deliveries an hour by `benchmarks/pilots.py narrows --seeds 1-3 --for 150`, with navigators and pilots alone. For the last row, that script's data sheet had `least_body_m = 0.35`.

| rules and bodies | a good radio | no radio |
| --- | --- | --- |
| 0.5.0, full squares | 3,600; 3,384; 3,792 | 2,280; 2,568; 2,568 |
| turns in parts, full squares | 3,528; 3,384; 3,912 | 2,160; 2,592; 2,424 |
| turns in parts, bodies from half the square | 3,072; 3,120; 3,624 | 1,488; 1,560; 1,464 |

So the parts are lost in the noise there, while a site that states no least size loses 9% with a good radio and 39% with none. An earlier run of 200 s with one seed had the parts cost 8% with a good radio, before long parts were allowed at the end of a turn. A single robot in a small room, where turns count for more, took about a tenth longer for each parcel.

Fuzz seeds 37,800,000 to 37,800,099, with the drain cut to 120 s, ran on both releases. Half of the new fleets have smaller bodies.

| floors | drops, before and after | seeds with a stand of over 60 s |
| --- | --- | --- |
| 47 grids | 283, 274 | 3, 3 |
| 53 layouts of tracks | 89, 81 | 7, 13 |

**Tracks jam more often than before.** Four of the six further seeds have bodies of half the square or less, whose creeps at sharp angles and limits before bends are long. One of those has a single robot. With the check of [bug 2770](bugs/2770-a-drift-into-a-half-turned-neighbour.md) left out, two of the six had no such stand.

## What was run

A random walk is 60 s of `tests/pilot/wandering.py`, with up to 40 vehicles and with people who hold, push and turn them. Half are on tracks, and half have no radio.

| run | contacts |
| --- | --- |
| The earlier turns and creeps, in 200 walks | 27 walks failed. Of the last 19 of those, 18 had a contact, and one an order that named a wrong cell. |
| 2,000 walks, from seed 100,000 | None. Four ended early, since a turn between two cells named the further one. That was mended, and those four then had no contact. |
| 500 further walks, on the final code | None |
| 300 fuzz seeds from 37,800,000, of which 146 on tracks and 50 with no radio | None |

The fuzz seeds had their drain cut from 1,800 s to 120 s, so most were left with open tasks, and they show only that nothing touched. Thirty-two had a long stand. Two also broke `passed over` and `steady`, and neither did so when it was replayed on the final code. That was not traced.
