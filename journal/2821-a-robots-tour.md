# A robot's tour, and the supply of robots that take several parcels

## The problem

The robot had one `Course`, one token and one errand, and rebalancing counted it as one parcel. With several positions it has to stay for more, and no blocked chute may hold its other parcels. Stations also have to call for fewer robots.

## The robot

Each parcel keeps its own `Course`, unchanged, and `Tour` only says which is first. So one position is the same code, and 32 fuzz seeds kept their digests.

The station's order is not stored. A robot that restarts works out the quickest order from where it stands, which loses only the precedence of an urgent parcel.

**Putting a parcel off.** The first rule was that parcels which are all blocked take turns of 80 s. In season.toml with 725 robots, one robot then carried two parcels for nine minutes.
Each was sent on to another chute, and its turn ended on the way there. Now a parcel that is sent on gets a new turn, and a turn ends only while the robot is waiting, or is stuck at the chute.

**The battery.** A guard for the worst tour of four parcels would stop a low fleet from working at all. So the guard is still that of one parcel, and the robot asks for each further one only if it could finish its tour and then any errand.
flat-fleet.toml with four positions delivered all its parcels, 1.35 to a trip, and no robot ran flat.

## Bids and rebalancing

These runs are of a quarter of season.toml's floor, with 122 robots of two positions and 5,400 parcels an hour, from 120 to 620 s. Each cell has seeds 2 and 3, and each row changes the first by itself.
The mean differs by about 0.5 s between runs that should be alike, so only the second row's is a clear change.

| design | mean belt wait, s | p99, s | frames a second | claims kept |
| --- | --- | --- | --- | --- |
| a bid for each position, and demand in the loads that robots have lately taken | 2.3, 2.9 | 19.0, 18.3 | 954, 1,077 | 52%, 52% |
| demand in parcels, as before | 3.1, 3.8 | 20.6, 18.5 | 1,067, 1,226 | |
| demand in full loads | 2.2 | 22.1 | 938 | |
| values for loads that come more evenly than Poisson's | 2.5, 3.2 | 19.4, 17.5 | 1,000, 1,175 | |
| values times the parcels in a load | 1.7 | 15.1 | 930 | 54% |
| a bay's room by the time of a full load | 2.8 | 21.0 | 1,004 | |
| two bids a round trip apart, as before | 2.3, 2.9 | 18.2, 19.5 | 994, 1,109 | 42% |
| ties by CBBA's marginal cost of the tour | 2.0, 2.9 | 19.2, 17.5 | 940, 1,123 | 52% |
| **the robot being loaded bids for its room too** (with later changes to the stations) | 1.7, 3.5 | 16.8, 21.4 | 887, 1,133 | **79%, 76%** |
| `central`, with the same tours and loads | 1.4 | 18.8 | | |

- **Counting in loads pays,** and needs no new byte on the radio: the station divides its rate and its waiting parcels (`load_sizes.py`). `central`'s stations use the same class.
- **Marginal cost does not pay.** A tie was priced at the robot's arrival plus what the parcel adds to its tour. But the dock gives each parcel to whoever is in the berth, and chooses among waiting parcels by that cost already.
- **Bids for each position keep claims true, and leave the wait alone.** At first a station forgot a robot's bids at its first pick. A parcel that came in that pick was tied to the next robot, which was then overtaken.
- Scaling the values looked best, on its one seed. It also makes charging cheaper to skip, which a short run does not pay for, so it was not kept. It deserves a run of an hour.

## Season with two positions

Each row is one simulation, measured from 220 to 420 s, which is about 1,300 parcels. Only those marked * had the last rule for turns.

| robots | seed | belt wait p99, s | submission to delivery p99, s | parcels a trip | empty and loaded metres a parcel |
| --- | --- | --- | --- | --- | --- |
| 1,100 | 102 | 12.7 | 291 | 1.83 | 58, 78 |
| 875 | 102 | 8.7 | 258 | 1.82 | 42, 77 |
| 790* | 103 | 13.5, from a run that was not drained | | 1.84 | 35, 74 |
| 725 | 101 | 17.3 | 263 | 1.91 | 30, 75 |
| 725 | 102 | 21.3 | 265 | 1.88 | 33, 78 |
| 725* | 102 | 20.2 | 272 | 1.86 | 32, 78 |

In the five drained runs, no parcel was given up and no robot ran flat. The run with 1,100 robots broke promise 7: an empty robot circled for 63 s in a crowd at a full line, beside a crashed one.

- **With 725 robots, the long waits are at empty lines.** The fleet stands empty at belts for only 8% of its time.
- **With 1,100, they are behind a paused or crashed robot** at the head of a line, in the three bursts that were traced. The robot behind tries to pass only once it has a claim, and the stopped one now holds two. Counting any waiting parcel may help, and has not been tried.
- **The slowest deliveries are detours.** Those robots drove 300 to 450 m, and most went back and forth near busy chutes. The last rule for turns did not move the p99. The next thing to try is a limit on giving way to crowds for each parcel (`crowds.py` has one for each chute).
