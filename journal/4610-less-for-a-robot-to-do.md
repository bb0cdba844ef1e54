# 4610. Less for a robot to do

**The aim was 7 cores for the 3,300 robots of three-seasons.toml, which took 11.5. It was missed: timed alternately on a smaller site, robots take 8 to 16% less.** They were not timed at full size here. 7954f76a and a003daa3 cost the same at full size.

## How it was measured
The site is the top 44 rows of Hallbrook and its last ten, with 500 solid robots, 13,000 parcels an hour and season.toml's faults, as real processes on four cores of a busy machine. Waves were switched on by a lower `busy_robots`.
A timer of processor time sampled each robot's Python stack and compiled stack together. A robot there took 2.4 ms a second, against 3.5 at full size, where it hears far more records.

| part, at 7954f76a | share | times a second | each |
| --- | --- | --- | --- |
| gossip, and reading the radio | 24% | 8 | 70 µs |
| `poll` and the loop | 11% | 8 | 30 µs |
| the vehicle's reports, and acting on them | 31% | 1.5 | 500 µs |
| reviews, of which three quarters were looks at other stations | 26% | 0.55 | 1,100 µs |
| dock messages; the disk's thread; the test bed's memory samples | 2.4%; 1.3%; 2.6% | | |
| route searches; the garbage collector | under 0.5%; 0.01% | | |

## The roofline
Python that runs once a second is three to five times slower than in the simulator. Its bytecode, functions and objects are each process's own copy, and none is in a cache when the robot wakes.
So a call costs about as much as it touches, and the profile is flat. Without any reviews or driving, the eight wake-ups alone take 0.8 ms a second here, and an estimated 1.9 ms at full size, which is 6 cores. **Seven cores therefore need fewer or cheaper waves as well.**

## What was changed
The gains are shares of the robot's former time, estimated from single profiles of 10,000 samples. **They add up to more than the alternating runs below show.**

| change | gain | histories |
| --- | --- | --- |
| A look at other stations is compiled, and reads the advert table's rows. It used to unpack a dozen intents for each of ten stations. | 10% | the same, for all 80 digests |
| A solid robot on *open road* puts its vehicle's reports aside, for up to 3.5 s. | 4% | changed where routes are long |
| Single drives are read from the floor's tables without NumPy. A review used to work out the drive to every station and charger. | 2%, and more on a larger floor | the same but for rounding |
| A solid robot that is over 20 s from free looks round less often, down to every 10 s. | about 2%, by the count of looks | changed where trips are long |
| The world leaves a robot's own route out of its reports, and the robot's end of that connection is compiled. | 2% | the same |

Open road is the part of a route that lies well short of any light, the line and the goal. A report is put aside only if nothing but the place, the charge and the sight has changed, and the vehicle does not stand with a robot in sight.
The vehicle's own step, which has the transfer protocol and the load sensors, still runs for every report. Anything else that makes the robot act reads the last report first, and so does a timer if no later one comes within 1.25 s.
`tests/sim/test_open_road.py` runs each story both ways, and the vehicle drives just the same.

Timed alternately on fresh seeds, from second 40 to 70. The new code also has that day's other changes, to gossip, to transfers and to how robots join a line.

| cores | 7954f76a | new |
| --- | --- | --- |
| 500 robots | 0.98, 1.03, 1.06 | 0.90, 0.95, 0.89 |
| the world's process | 0.075, 0.082, 0.081 | 0.069, 0.077, 0.069 |

The profiled runs, from second 45 to 85, gave 1.17 and then 0.93, but they were 45 minutes apart, and gossip's own part fell by a tenth between them, so the machine's load had changed.
We did not find out how much of the gap to the table above is other changes' cost, and how much is cache misses that only moved to the next call.

Simulated with 330 robots for 480 s, on three seeds, before open road was shortened by six cells:

| | belt wait p50, s | p99, s | claims kept |
| --- | --- | --- | --- |
| 7954f76a | 6.4, 10.1, 1.3 | 34, 75, 35 | 0.92, 0.93, 0.91 |
| that day's other changes, with every report read and every look made | 6.6, 9.4, 0.5 | 40, 63, 29 | 0.90, 0.91, 0.91 |
| with all changes | 6.3, 8.1, 0.9 | 42, 69, 34 | 0.89, 0.92, 0.88 |

The last two rows differ by less than the seeds do, but the p99 is higher on all three. A small cost is not ruled out.

## What failed, and wrong guesses
- **Huge pages gain little.** Within one run, robots whose interpreter's code lay on huge pages took 248 µs a wake-up, and the others 253. With the whole heap on them too it was 243 µs, at 88 MB a robot.
- We expected a tenth from putting reports aside. Only a third of them qualify on this small floor, since robots stand in lines, or are near their goals.
- A first version took the short step whenever the vehicle had nothing to report. That changed which digest a plan's stamp carries, and so the course of every simulation, for 0.6%. It turned up [4610](bugs/4610-a-sound-charger-behind-shelving-was-called-unusable.md) and [4611](bugs/4611-a-nearly-flat-robot-gave-up-its-place-at-a-charger.md), and a long stand in demo.toml (at fa7715fb), which is still open.

## What stands in the way
- **Driving** is still a quarter of a robot, in some sixty small Python functions, of which none has 1.5%. They read `Struct` fields, which compiled code reads no faster than Python does, so compiling them would gain little without a flat `VehicleState`.
- **The world's process** is as flat: reports 53%, of which sending is 10%, calls from nodes 18%, and ticks 12%. It lost only the packing of routes and of default fields, and the parsing of barcodes.
- **Memory** did not change. About 10 of a robot's 13 MB are pages of the inherited heap that Python 3.11 copies when it counts references.
- The time to start a run and to judge it was not worked on.
