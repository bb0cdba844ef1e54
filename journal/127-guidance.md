# 127. Guidance, which no local rule could replace

## The problem
With lanes alone, robots take the ways with the fewest turns, and crowd into the stations' rows and columns. The throwaway simulator of [126](126-a-local-layout.md) mended that with tolls from 1,200 made-up round trips, found by A* in C++.
That is too slow for Python, and depends on the whole floor, while the layout was meant to be local.

## Method
Each layout was written to a file and given to that simulator in place of its own: saturated load, 500 or 600 robots, a sight of 1 m, and 600 s after 300 s of warm-up. Figures are deliveries an hour. Its robots and its dispatcher are not Skerry's.
The options below have two seeds each, so differences under about 3% are noise.

| option | shed | sorter |
| --- | --- | --- |
| no guidance | 9,117 | 12,492 |
| a toll round each induct station, 1 step at most, fading over 8 cells | 7,173 | 11,664 |
| the same, 3 steps | 6,969 | 11,682 |
| 2 steps, fading over 16 cells | 3,684 | 12,789 |
| 3 steps, and 1 step on chutes' lines | 7,524 | 6,609 |
| each route draws its own toll for each row and column, up to 0.2 steps | 8,964 | 13,404 |
| up to 1.5 steps | 11,430 | 16,590 |
| up to 3 steps | 11,328 | 16,689 |
| up to 2 steps, drawn once for each robot | 11,241 | 15,516 |
| the simulator's tolls from made-up trips | 11,997 | 16,185 |
| those, and each route's own tolls of up to 0.3 steps | 12,132 | 17,019 |
| tolls from made-up trips in NumPy, 48 rounds of 32 | 11,748 | 15,681 |
| 96 rounds, with a third more weight | 12,027 | 16,530 |

My first guess, that guidance mostly keeps traffic away from the bays, was wrong: every such toll made the shed worse.

Random tolls are wholly local and come close. But they lengthen trips where there is no crowd (with tolls drawn once for each robot and goal, the mean delay was 18 s on Hallbrook and 19 s on the ell, against 13 to 14 s without any), and a search expands 3,000 to 4,000 states on the shed instead of about 120.
A little of them on top of made-up trips was best, and is worth trying in the robots' router.

## The choice
Guidance is kept apart from the layout, and is not local. Robots must agree on lanes, bays and blocks. They needn't agree on tolls, which are capped below the cost of driving against a lane. A closed aisle in the shed changes distant tolls by under a tenth of a step on average.

It is fast enough without a compiler because a straight leg's cost is a difference of running sums, so NumPy finds the cheapest ways from all chutes to one belt in a few sweeps. On a large floor one search serves a belt of each district at once.

On three seeds that nothing was tuned on:

| floor | no guidance | Skerry's layout and guidance | the simulator's own |
| --- | --- | --- | --- |
| Hallbrook | 13,020 | 13,038 | 13,354 |
| shed | 8,918 | 11,918 | 11,710 |
| ell | 11,042 | 10,866 | 11,308 |
| sorter | 13,580 | 16,778 | 17,268 |
| the League's long corridors | 8,626 | 9,324 | 9,610 |

So the local layout is 2 to 4% behind the simulator's own on four floors, and 2% ahead on one. I did not find where the difference comes from. Guidance takes 1 s on Hallbrook and 14 s on sixteen of them, which a robot must not spend in its event loop.
