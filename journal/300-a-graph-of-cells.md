# A graph of cells

## The problem

A hub's vehicles come with a LIF layout: nodes anywhere, edges of any length, curves, speed limits. Everything in Skerry counted in the cells of a grid, in messages and on disks too.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| Draw the graph onto a grid. | A diagonal becomes up to 41% longer, and neighbouring tracks merge. |
| One cell for each node. | An edge of 30 m would hold one robot, and sight, lines and the checker's 3 m would mean nothing. |
| Cut each edge into steps of equal time. | The physics needs no change, but each edge is wrong by up to half a step, and on a slow edge the cells lie closer than a body. |
| **Nodes, and inner cells about a cell apart, with each step's true length and limit.** | |

Two things kept it small. Neighbours that lie in line get opposite moves, so "straight on", the router's states and the guidance's counts mean what they do on a grid.
And a graph is what a grid's layout calls passages, so blocks, queues and ways back needed no second version. Only bays, the alternation of lanes and the search for fields differ.
Cells are never renumbered: what an edit removes stays in the plan as gone.

## What it cost grids

The histories of 12 fuzz seeds (plain, solid and one-way) stayed the same. The time did not, which I had guessed wrong.
These are CPU seconds of `benchmarks/traffic.py solid-peak --warmup 50 --for 150`, which runs only navigators and holds. Old and new shared one core, since alternate runs differed by 45%.

| version | old | new |
| --- | --- | --- |
| Tables of steps for both kinds of floor | 11.7, 11.7, 12.8 | 12.8, 12.9, 14.3 |
| No bounds checks in the router | 12.8, 13.2, 13.0 | 13.9, 14.3, 14.1 |
| Arithmetic for a grid's neighbours in the router and in sight | 10.4, 10.0, 10.1 | 10.8, 10.3, 10.4 |

## Promise 7 on random graphs

The fuzzer's layouts are harsher than real ones: loops and dead ends are laid across other tracks. At first 5 of 60 seeds failed. Each row was found by such a seed, but for the one about idle robots.

| finding | mend |
| --- | --- |
| A place to wait, a parking place or a charger touched another track. | No queue or parking there, and such a charger is refused. |
| Two tracks on top of each other became opposite lanes. | One is left out of the road. |
| Two vehicles waited for each other, though one had another way, or could have backed out. | Such pairs touch too. My first rule asked that all ways be barred. |
| That rule could spread over a whole dense mesh. | It leaves out two junctions. Leaving out every cell with two open ways brought a deadlock back. |
| A lone robot on a slow edge took itself for blocked. | It allows for its last step's time. |
| The checker missed that a dead robot also blocks the cells that touch its own. | It counts them. |
| In a real run of racetrack.toml, a claimant stood for 93 s behind idle robots that each kept the berth for 30 s. | A loop counts as a lane, so idle robots leave. Failures fell from 6 of 53 solid seeds to 1 of 43, and were 5 of 74 on fresh ones. |

That last mend costs belt wait. These are means over seeds 2 to 7 of racetrack.toml's longest wait. With 30 parcels a run, the last three don't differ by more than noise, so the simplest stayed.

| an idle robot in a loop | seconds |
| --- | --- |
| keeps the berth for 30 s, which breaks promise 7 | 38 |
| **leaves at once** | 48 |
| leaves at once, and rebalancing sends only one or two spare robots | 45 to 51 |
| leaves 15 s after it has first met another | 41 |

## Load restrictions

Two graphs, one for empty and one for loaded robots, would double every table, and a robot that leaves a belt empty would still be stranded. So at first only ways for both counted.
But the standard's own charger is behind an edge for empty vehicles. Such a side track shortens no way, so it needs no second table, and is now used.
