# A cheaper simulator, and why it is not ten times cheaper

## The problem
season.toml cost 7 to 10 processor seconds for a simulated second, and a fuzz trial about 3 s. The aim was 1 s for season.

I expected the solid world (holds, sight and reports) and the event loop to be much of that. A sampling profile said otherwise:

| share of the time | season, seconds 4 to 6 | real-peak, seconds 4 to 15 | 13 fuzz trials |
| --- | --- | --- | --- |
| gossip and adverts, in the nodes | 75% | 62% | 18% |
| shared air and delivery | 4% | 9% | 5% |
| the links, ten times a second | 2% | 2% | **27%** |
| solid vehicles and their reports | 1% | | |

So a large run is decided by the nodes, and only a small one by the test bed. There, each tick paid about 0.4 ms for the overhead of some forty calls of NumPy and SciPy on a dozen radios.

## What was changed
- **Links** are found by a sweep from west to east, with a walk along each line that stops once the shelving is too much. Groups come from union and find. All of it is compiled loops over flat arrays.
  Hallbrook's 640 radios take 1.1 ms a tick, where they took about 4.
- **Shared air** had a definition in Python and a copy in C, whose results were unpacked into a dictionary for each frame. The unpacking cost more than the model. It is now one compiled source, which hands over its hearers in arrays.
- **The timeline, the hosts, the recorder of views and the true clock** are compiled.
- **Garbage** is collected once in 30 simulated seconds. It had taken 7% of season.

The sweep finds pairs in another order than the k-d tree did, and frames draw their luck in that order. To prove that nothing else changed, I sorted the old code's pairs into the new order, and had it sum shelving exactly.
Sixteen fuzz seeds and the first 4 s of real-peak then gave identical histories.

The price is that plain Python is slower than before at the links, and has no C for shared air. A full hall in real time now needs the compiled build.

## What it gained
The machine was busy, so these are processor seconds, and they include the cheaper gossip of the same day.

| | before | after |
| --- | --- | --- |
| 13 fuzz trials, of which the tick of the links | 39.7 s; 27% | 24.6 s; 6% |
| a simulated second of season, seconds 13 to 27 | 9 to 11 s | 3 to 6 s |
| real-peak cut to 100 s, three seeds, side by side with 2a90ffed | 155, 162, 130 s | 96, 99, 95 s |

The parts above were not timed one by one, but for their shares in the profile. In season, all of them together are worth about a tenth. What is left there is the number of frames:
its robots sent 21,000 a second and heard 260,000, since each has over forty neighbours.

## Tried or weighed, and dropped
- **Huge pages for the heap,** by `MADV_COLLAPSE`. The profile is full of cache misses, so I guessed that address translation was a part. Side by side, seconds 4 to 6 of season took 10.2 s with them and 9.1 s without.
- **Several processes,** with the radio's delay as the lookahead. It would shorten the wait for one run and raise its cost, and runs are mostly made many at a time. Not built.
