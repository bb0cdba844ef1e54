# 2581. What a robot still costs

**The goals were a routine step of 70 µs that makes no Python object, and robots at half the processor time. Both were missed.** A step that brings only frames still takes about 145 µs.

## Real runs
These are 400 solid robots on the top third of Hallbrook, with 9,000 parcels an hour, on four cores of a busy machine. A quarter of the robots timed their own steps from second 28 to 48. The versions took turns.
The site has only about six records a second, so [waves](2580-waves.md) gain little there, and had to be switched on by a lower `busy_robots`.

| two runs each | steps a second | µs for a step that a frame causes | ms a second |
| --- | --- | --- | --- |
| f3c79fae | 9.8, 11.1 | 160, 148 | 2.92, 2.94 |
| 3a57e650, which also has a cheaper emulated radio | 8.8, 9.1 | 135, 155 | 2.37, 2.71 |
| the same with waves | 7.8, 7.6 | 151, 138 | 2.48, 2.14 |

## Where the time goes
These are shares of a robot's time by `perf` and by a sampler of Python's stack, before the changes below.

| part | share |
| --- | --- |
| reviews of the plan, at 0.9 ms each | 19% |
| the vehicle's reports, with the connection to the world server | 13% |
| choosing a job and steering | 10% |
| `poll`, and being woken | 7% |
| checking and making tags | 5.6% |
| lookups in `FlatTable` | 4.1% |
| a `bytes` object for each frame, and their list | 3.6% |
| attributes of Python objects that a routine step reads | 3.3% |

No other compiled function has over 1.1%. A process wakes with cold caches and cold page tables, and [a cold page costs 0.37 µs](250-what-a-cold-step-costs.md). So removing a call mostly moves its misses to the next.
Fewer steps also make each one colder, and give it more frames to read. C took 35 µs on one block of memory, so the rest of the way needs all of a step's state, and its frames, in such a block.

## What was changed
| change | gain |
| --- | --- |
| Tags are made by [our own BLAKE2b](250-what-a-cold-step-costs.md) again, which a test holds to the library's. | The hash is now 2.3% of a robot, and makes no object. |
| Slices of buffers no longer call `bytes`, and a plan's stamp is searched without `in`. | Those calls were about 2%. They were not timed by themselves. |
| An empty robot that is over 16 s from its goal reviews its plan every 2 s, and not every second. | Reviews fell from about 0.9 a second to 0.7. |
| A robot whose frames are late reviews up to three times less often. | This is meant for overload, and was not measured there. |
| The test bed works out each station's longest errand before it forks the robots. | In the first 8 s on the floor of three-seasons.toml, a robot's reviews took 19 ms under a profiler, where they took 28. |

## What was not done
- Frames still reach a strategy as `bytes`, since that is its public interface, and the traffic of vehicles with scanners wraps them. A record that is new is still an object too.
- No nap or pace was deleted. Sites without waves still need each of them, as [169](169-the-last-two-percent.md) measured. In waves, hurrying and repeats are off.
- Huge pages for the interpreter's code were weighed. Its library is not aligned for them, and a robot on a site, which has a computer to itself, would gain nothing.
