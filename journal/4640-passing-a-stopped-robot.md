# 4640. Passing a robot that has stopped in a belt's line

At full size, 14 of the 23 slowest belt waits were behind a crashed or paused robot. `benchmarks/bay_cycle.py stops` measures that at two of Hallbrook's bays, either flooded or with season's load (`--set per_hour=1200 --set robots=46`). All figures are from the simulator.

## The wrong guess
We took the passer's goal for the cause. It aimed at the cell just beyond the stopped robot, which is often open only by way of a berth. Aiming at a berth gained nothing by itself. Traces showed two larger losses. Each robot that arrived joined the line behind the stopped one, and had to leave it again by the cell through which the next came in. And spare robots stayed there while the berths stood empty.

| each added to the one before; seeds 11 to 16, 48 stops a figure | longest wait at season's load: pause of 15 s | crash of 30 s |
| --- | --- | --- |
| before | 13.0 s | 21.4 s |
| A passer heads for a berth. | 13.9 | 23.7 |
| A blocked robot takes a free berth beside it. | 11.6 | 21.7 |
| It passes once there is room before the silent robot, though no parcel waits. | 11.7 | 19.5 |
| **A robot that arrives heads for a berth.** | 8.3 | 10.3 |
| before, on fresh seeds 31 to 36 | 14.6 | 19.5 |
| the final rules, on those seeds | 9.7 | 10.5 |

Like runs differed by up to 3 s, so only the step in bold is sure by itself.

| lifts of a flooded bay, pause / crash; three stops each | limit | before | now |
| --- | --- | --- | --- |
| the straight berth | 6.0 / 8.5 | 5.3 / 7.7 | 5.3 / 7.3 |
| the side berth | 6.0 / 8.5 | 5.7 / 6.7 | 5.3 / 7.3 |
| the head | 8.5 / 13.7 | 3.7 / 5.7 | 4.7 / 8.7 |
| the second place | 8.5 / 13.7 | 4.0 / 4.7 | 4.7 / 8.7 |
| the third place | 8.5 / 13.7 | 3.7 / 5.0 | 6.3 / 10.3 |
| the way out | 8.5 / 13.7 | 7.7 / 10.7 | 7.7 / 9.3 |
| the second place and the side berth | | 3.0 / 3.3 | 3.3 / 5.3 |
| the head and the third place | | 3.3 / 4.0 | 4.7 / 8.3 |

With no stop, the bay made 7.1 and 11.4 lifts in those times. On quarter-season.toml an earlier form of the rules moved the p99 from 26.1, 30.8 and 19.9 s to 17.8, 30.5 and 18.6 s (seeds 701 to 703).

## Who is silent
A link is faded for a tenth of the time, so with the radio's neighbours alone, robots passed living ones. A silent robot's lease must now have lapsed too, since relays carry that. It takes about a second longer. A robot that stops as it enters the line has said no place, so a silent one that was due counts as well. The bench shows no gain from that last rule, which comes from a trace of season.toml.

## What failed
- **Heading for a berth only within ten cells of it.** This was a guard against false alarms, and cost half of the gain: 15.7 s in place of 10.5 s.
- **Trying the other berth when a robot waits before the nearest:** 7.9 lifts in place of 8.5.
- **Letting a spare robot try the next berth at once.** It was often awaited a moment later, and then took 12 s in place of under 7.
- **Driving on through the near berth to the far one, or choosing a berth by lot:** no gain in 72 stops. Sending half of the arrivals round to the far berth gained about 3 s, which is near the noise, so we left it out.

## What stands in the way
With the head or the second place blocked, the straight berth is open only from its far side, which is 11 cells and 5 turns from the line. So the bay works with little more than one berth. The radio tells nothing at chutes, or once the dead robot's intent has expired after 60 s. Each robot then finds the stop by sight, in about 10 s.
