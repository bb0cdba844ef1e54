# 2340. Where the time goes in peak season

**A typical parcel takes 85 to 90 s, which is 1.5 to 1.6 times the limit. The slowest 1% take 2.3 to 2.5 times theirs.** Nearly all of the excess is on the floor, and the processes mostly sleep.

## The runs

The job is season.toml: 24,000 parcels an hour for 660 s, with 1,100 solid robots, 40 induct stations and 300 eject stations, and with robots that crash, pause and go mute throughout.
That is 1,440 node processes, and about a dozen that emulate the radio and the world. They had one virtual machine with 32 cores (AMD EPYC) to themselves, at commit 2a1b71ba:

```sh
make compile
.venv/bin/python benchmarks/where_time_goes.py scenarios/season.toml SEED 100
```

These are all the runs, and the seeds were fresh. Parcels arrive in real time, so a run's length says nothing, and the table follows single parcels.
It covers those that were submitted between seconds 240 and 460, so each had at least 300 s to arrive. The processes and the robots are measured from second 240 to 660.

The goal is three such halls as one site, with 3,300 robots and 4,320 nodes, and **that was not run.** Solid robots and shared air are emulated on one machine only, and the air's model and the world server are one process each.
Each takes half a core here. A profile at 57012377 estimated 2 and 1.1 cores for them in three halls, and 36 cores in all.

## The table

Times are in seconds, as p50 / p90 / p99 / max. Each row is ranked by itself, so the rows don't add up. ∞ is a parcel that was refused, or was not delivered when the run ended.

| | seed 234001 | seed 234002 | seed 234003 | the limit, and how it is counted |
| --- | --- | --- | --- | --- |
| parcels measured; promises broken in the whole run | 1,434; none | 1,495; none | 1,562; none | |
| **A parcel's phases** | | | | |
| saving | 0.022 / 0.030 / 0.040 / 0.062 | 0.022 / 0.029 / 0.039 / ∞ | 0.027 / 0.038 / 0.060 / 0.23 | Two syncs in a row and a round trip. We did not time this disk's sync, so there is no number. |
| allocation, during the belt wait | 0.14 / 0.22 / 0.31 / 0.37 | 0.17 / 0.23 / 0.33 / 0.50 | 0.21 / 0.36 / 0.63 / 0.85 | About 0.02 to 0.04. One hop to a bidder, and 9 to 17 hops of 15 m to the farthest corner, at 2 ms each. |
| belt wait, from submission to the lift | 2.2 / 12.8 / 28.1 / 46.3 | 5.8 / 18.1 / **54.2** / ∞ | 7.6 / 21.0 / 33.8 / 38.1 | The next row. The target for the p99 is 45. |
| *its limit* | 0 / 0 / 2.5 / 4.1 | 0 / 0.05 / 2.3 / 2.9 | 0 / 0 / 2.3 / 3.2 | The dock bound: the same arrivals, with a robot always ready in both berths. |
| loading and unloading | 6 | 6 | 6 | 6, which the scenario sets. |
| the loaded trip | 73 / 132 / 260 / ∞ | 73 / 132 / 236 / ∞ | 75 / 128 / 246 / 411 | The next two rows. |
| *its limit, to the chute that it reached* | 53 / 89 / 127 / 190 | 54 / 91 / 143 / 176 | 55 / 91 / 134 / 176 | The shortest way at 1.5 m/s, with no turn, braking or traffic. |
| *its limit, to the nearest of its chutes* | 49 / 79 / 101 / 123 | 51 / 77 / 105 / 123 | 50 / 82 / 107 / 123 | The same, as if no chute were ever full. |
| **whole, from submission to delivery** | **85 / 144 / 272 / ∞** | **88 / 150 / 254 / ∞** | **90 / 146 / 262 / 417** | The next row. |
| *its limit* | 56 / 85 / 107 / 129 | 57 / 84 / 111 / 129 | 56 / 88 / 113 / 129 | For each parcel, the dock bound, 6 s, and the drive to its nearest chute. |
| **The slowest 1% of belt waits** | | | | |
| how many; at how many belts | 15; 3 | 15; 1 | 16; 5 | |
| those during which a crashed or paused robot stood in that belt's berths or line | 15 | 14 | 4 | |
| lifts at that belt meanwhile; seconds for each | 6.1; 6.1 | see below | 6.4; 5.5 | 1.5 s, with two berths and no time to swap. |
| their mean dock bound | 0.5 | 0.4 | 0.3 | |
| **Robots,** % of their time | | | | |
| loaded / empty / charging | 52 / 43 / 5 | 55 / 40 / 5 | 53 / 42 / 5 | |
| **Processes,** % of one's time: computing / in the kernel / waiting for a core / on disk / asleep | | | | |
| a robot | 0.44 / 0.11 / 0.52 / 0 / 98.9 | 0.50 / 0.12 / 0.60 / 0 / 98.8 | 0.84 / 0.21 / 3.3 / 0 / 95.7 | |
| an induct station | 4.5 / 0.8 / 2.1 / 0.1 / 92.5 | 4.7 / 0.8 / 2.1 / 0.1 / 92.4 | 6.7 / 1.1 / 3.0 / 0.1 / 89.2 | |
| an eject station | 0.05 / 0.02 / 0.03 / 0.02 / 99.9 | 0.06 / 0.02 / 0.03 / 0.02 / 99.9 | 0.07 / 0.03 / 0.04 / 0.02 / 99.8 | |
| the air's model | 44 / 8 / 3 / 0 / 45 | 48 / 6 / 2 / 0 / 43 | 67 / 11 / 5 / 0 / 17 | It can use one core. |
| each of its five senders | 1 / 10 / 1 / 0 / 87 | 1 / 12 / 2 / 0 / 85 | 2 / 21 / 4 / 0 / 73 | |
| the world server | 40 / 12 / 5 / 0 / 43 | 39 / 13 / 5 / 0 / 43 | 48 / 15 / 5 / 0 / 31 | It can use one core. |
| % busy of the median / p90 / busiest robot | 0.6 / 0.6 / 0.6 | 0.6 / 0.7 / 0.7 | 1.1 / 1.1 / 1.2 | |
| the same of induct stations | 5.3 / 5.6 / 5.8 | 5.5 / 5.8 / 6.5 | 7.7 / 8.3 / 9.2 | |
| cores in all; of robots; of induct stations | 10.1; 6.1; 2.1 | 11.1; 6.9; 2.2 | 17.6; 11.6; 3.1 | The machine has 32. |
| seconds for which the machine's processors waited for the host's, in all | 27 | 4 | **533** | |

The processes' shares are from /proc, for those that were never restarted. We take the kernel's time for sending and receiving, though it includes all system calls.
"On disk" is the share of samples, one every 10 s, in which a thread was blocked, so it is rough. "Asleep" is the rest, in which a process waits for a frame, a timer or its vehicle.

**Whether robots drive, lift or stand** was not recorded in those runs, though the script now prints it. So it comes from one run of `skerry sim` at 4b3cd541, with seed 234004, from second 240 to 330.
Robots drove or turned for 82.7% of their time, lifted for 3.6%, and stood in traffic for 5.7%: 1.0 at belts, 0.5 at chutes and 4.2 on the way. They had no route for 7.3%, which includes charging, and a fault stopped them for 0.6%.
As in the real runs, 53% of them were loaded. That copy of the scenario had `duration_s = 330` and `drain_s = 0`, so the checker counted its 618 open tasks against promise 1. It kept the other promises.

## Why the last were last

- **The slowest belt waits did not come from more work.** With a robot always ready, those parcels would have waited half a second. No robot's or induct station's process was much busier than the others of its kind.
- **In two runs, they came with a fault.** Of the 46 slowest waits, 33 overlapped with a crashed or paused robot in that belt's bay. In the third run most did not, and the bay lifted a parcel only every 5.5 s.
  We did not count how many of the quick waits overlap with such a fault.
- **Seed 234002 misses the target of 45 s,** at one belt. The run also refused two parcels, probably because that belt's 16 places were full. The script counted a refused parcel's wait as endless, which spoiled the count of lifts and may add two to the 14. It now counts such parcels apart.
  The [last real run that recorded it](1702-the-scenarios-after-the-fixes.md) had a p99 of 28.4 s, over twice as many parcels. We ran no older commit on this seed, so we can't tell an unlucky seed from a regression.
- **The slowest deliveries were slow on the way.** The p99 of the trip is 130 to 160 s over its limit, and that of the belt wait 26 to 52 s. Going to a farther chute raises the limit's p99 by 26 to 38 s.
  In the simulated run, the 16 longest trips took 187 to 285 s, and five had not ended. **Their robots drove about three times as far as the nearest chute:** a median of 250 cells of 1 m, against 84 m. None had crashed or paused, and none was without a route for over 12 s.
  We did not find out how much of that was going on from a full chute, and how much was one-way aisles or detours round traffic.
- **The third run's host was short of processors.** That probably explains much of its 17.6 cores, and its doubled p99 of allocation. Its parcels were about as quick as the others.

## What to speed up first

1. **The loaded trip.** It is 23 to 25 s over its limit for the typical parcel, out of about 30 s in all, and it is most of the tail. Part of that is turning and braking, which no route avoids. Robots stand little, so look first at why some drive so far, and then at the 40% of their time that they spend empty.
2. **The belts' bays,** since belt wait is the figure that matters most, and it is 11 to 24 times its limit at the p99. A stopped robot should not hold up a belt, and a bay with a backlog should lift more often than every 5 to 6 s.
3. **The air's model and the world server,** since they keep three halls from being measured at all. After them come the robots' steps, which take 60 to 66% of the cores.

Allocation is several times its limit, but saving and allocation together take about 0.2 s of a parcel's 85 s. Faster code would let a larger site run, and would not deliver a parcel sooner here.

## What this can't show

- The radio, the vehicles and the stations' hardware are emulated. The stations share one virtual disk and talk over loopback.
- The limits leave out physics that no design escapes, so the true gap is smaller than the table's.
- A p99 of 1,500 parcels is their 15 slowest, and these come in a few bursts. Three runs of 220 s give only a rough tail.
- The load is steady and within the fleet's means. These runs say nothing of overload, of a split of the radio, or of a station's failure.
