# 215. Choosing a chute

**What there is to gain.** With three chutes for each destination, on an empty Hallbrook, the nearest chute takes the loaded drive from 92.6 to 54.5 s. With the shortest balanced empty drive, the two come to 87.4 s.
Counting the way on to the nearest belt makes that 85.7 s, and counting it one and a half times 85.5 s. So the drives leave little to tune.

**The lines matter more.** In season.toml the busiest destination takes 1,290 parcels an hour, and a chute with solid robots can take 540 while it is not full.
On a small copy, one such chute closed an aisle of four lanes for minutes, with the way to a belt in it. Those were the worst 1% of belt waits: 54 s, against a dock bound of 10 s.
A chute reported its load from one half on, but counted only the 3 s of unloading in a turn of 6.7 s. So it never reported.

We tried prices in a throwaway queueing model of season.toml, with chutes that fill and no other traffic, on 12 seeds.

| a chute's price | mean cycle | parcels that find over four robots in the line |
| --- | --- | --- |
| none | 99.6 s | 2.6% |
| the mean wait of a queue, from recent unloadings | 98.9 | 2.3% |
| the best of 13 others from unloadings, some with noise against herding | 98.8 | 1.6% |
| 60 s times the square of the load, counted from when parcels are chosen | 98.0 | 1.3% |
| 120 s times that | 97.9 | 1.1% |
| 240 s times that | 98.5 | 0.8% |
| the square of the exact number of robots on their way, which nobody knows | 98.3 | 0.8% |

Unloadings tell of choices that were made a minute ago, which is too late. So an induct station now sends the chute one hint when it chooses it. We took 180 s, which is 27 turns of the berth.
Long lines remain whenever one of a busy destination's chutes is full, since the other two can't take its load. Traffic has to bear those.
