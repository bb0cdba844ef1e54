# 212. Where the long waits at peak come from

**Problem.** On real-peak.toml, belt wait p99 was 1.46 times central's, and [65](65-scarcity.md) had found every setting flat.

## The tools
A simulation of 600 robots took 10 minutes of a processor, so we again wrote a throwaway *model* in C++, which takes 0.2 s. It has the real maps, berths, batteries and crashes,
and one view that all robots share, about a second late. With the old rules it gave a mean wait of 1.1 to 1.3 s and a p99 of 9 to 10 s, where the simulator gives 1.3 and 10.9.
*Tail* below is the mean of the waits between the 97th and the 99.7th percentile. It moves by about 0.15 s for no reason. Rows of different tables have different seeds.

## What the floor allows
- The shortest empty drive that balances Hallbrook's chutes with its belts, by a linear program, is 34 s. Central drives 42 s a parcel, and the old rules 48 s.
- Two berths that each take a robot every 4.4 s give a p99 of 3.6 s by themselves. For solid robots, whose bays load one every 3.5 s, the same sum gives **15.5 s** at peak and 15.7 s in season.toml. At 2.8 s it gives 7 and 8 s.

## The worst 45 waits of one history
Seed 12500, simulated. In 14 of them, a robot that was about to arrive had crashed or paused, and everyone went on counting on it. Central knows that within a second.
In most of the others nobody was within 10 m, while neighbouring docks had idle robots. The two strategies kept about as many robots near docks, but central spread them more evenly:
a station had at most one within 25 m for 1% of the time, against 11%.

## What changed
| change | by itself |
| --- | --- |
| A station names a robot whose bid it no longer hears renewed. | The model has no such faults, and one simulated seed can't show it. A test shows that it takes under 5 s. |
| The weight follows the stock of a station's region, in place of its own slow average of need. | The tail is the same (8.25 against 8.37 s with both). It has no memory to warm up or lose, and it lets driving have a price. |
| Empty driving costs ten times as much, and the weight is also added to a value. | The mean falls from 1.31 to 1.14 s, and 19 fewer robots are driving empty. The price without the added weight is worse than neither (1.45 s). |
| A change of station must gain a fixed amount besides its share. | At 1.0, changes fall from 28 to 15 a second with the same tail. We kept 0.1, with a wider share for loaded robots. |
| The weight is at most 2, and a lone station has little. | With a limit of 20, all 21 robots of a story went to one of two stations. A limit of 2.7 also took the tail with hot docks from 46.9 to 44.6 s. |

Together, in the model, the mean fell by a fifth and changes of target by a third, but **the tail by only about 5%**.

## What the model could not show
**Lost adverts.** In the simulator the new rules were no better: a p99 of 11.5 and 12.3 s in two versions, on the first 869 measured parcels of seed 12500, where central had 7.9 s.
A robot knew nothing of a tenth of the others that would reach its dock within 25 s, and of a fifth of the later ones. In the model, 0.6 s more delay alone takes the p99 from 9.1 to 11.6 s.
So beacons now repeat a near station's adverts in a connected fleet too. That nearly halved what was missing, and gave **10.1 s,** with a mean of 1.26 s for 1.74 s. A tenth as many repeats changed little.

**Solid robots came just in time,** so a bay's line was often one robot long. Two loadings then took 7.6 s, against 6.2 s with a long line. They now count only 5 s after they are due, and are wanted 7 s before their turn.
On a small copy of season.toml (220 robots, one seed) that took the p99 from 23.8 to 18.9 s. Allowances of 9 and 12 s gave 20.5 s.
Central got the same, and a cost for turning, and went from 25.1 to 14.8 s.

## What did not help
| guess | tail, against the same without it |
| --- | --- |
| The robot that gains most should answer first, so each waits in inverse proportion to its gain. | 8.3 against 8.4 s. With more frequent looks, 9.0 to 11.2 s. |
| Robots near a dock are few, so they should look more often and hesitate less. | 10.0 against 8.8 s |
| A value should include the neighbours' need of the moment, as a stand-in for chains of moves. | 8.6 to 8.9 against 8.4 s |
| A discount that is flat at first and then steep; a steeper harm; another time for recalling a robot from a charger. | All are within the noise. |
| Three searches with CMA-ES, over 25 to 28 settings. | They found the same plateau. |

## What is left
On seed 12500's arrivals the model gives a p99 of 9.6 s, and central 6.8 s. With no charging at all it gives 8.7 s. With **instant knowledge and no hysteresis it gives 7.9 s,** and with instant knowledge alone 9.1 s.
On other seeds, knowing the true rates took 9.1 to 8.1 s. So most of the gap is the hysteresis that keeps robots from answering one shortage together.
We would next let the station choose among those who offer to come. That costs a second advert for each change, when the radio is already what limits a big fleet.
