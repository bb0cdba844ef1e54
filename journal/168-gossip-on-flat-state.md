# Gossip on flat state

## The problem
A robot's step took about 350 µs, where a replay of the core of the same gossip in C took 35. The modules were compiled ([97](97-a-compiled-step.md)), but `perf` put 67% of a robot's time
in the interpreter's library, and only 15% in its bytecode loop. A process wakes ten times a second with cold caches, so a step costs about as much as the objects that it touches.

## What was built
- **One table type,** `FlatTable`: rows of 64-bit cells in one buffer, ordered like a dictionary. It holds neighbours, the heads of recent frames, differences, both queues, reports and adverts.
- **A message is a set of offsets** into its frame. That needed a format of our own in place of MessagePack, since a library's decoder makes objects. It is a byte shorter for each item.
- **Adverts stay packed** until a plan asks. They were the one part of each frame that still ran as plain Python.
- **Routine steps.** A compiled base class of the robot, and one of its bidder, call the plain Python only if a time has come or a change concerns the robot. For that the claim table counts renamings itself.
- **Copies stop at small arrays:** a hash for each record, and the head of each recent advert. So do the stamps of a node's own plan, of which it hears five a second.

It is all Cython's pure mode, with every index into a frame or a table checked. No C was needed. A frame still makes its own `bytes` object and those of the check of its tag, and a record that is new makes one.

## That it does the same
The first step was to change no rule. But the format changes the frames' lengths, and a few orders changed, such as that of a station's inbound robots. So those differences were put into a copy of the old code,
in about 60 lines. Both then gave identical histories for 24 fuzz seeds, and for 25 s of real-peak.toml.

## Figures
| change | measure | before | after |
| --- | --- | --- | --- |
| flat tables and messages | processor seconds for the same 25 simulated seconds of real-peak.toml | 54 | 36 |
| the same, with bids ahead, which came meanwhile | robots' cores, as real processes on a busy machine | 2.75 | 1.42 |
| `-DNDEBUG`, `-fno-plt` and `binding=False` | µs for a beacon's step, in two fleets of 80 side by side on a busy machine | 207 | 186 |

Routine steps and the small arrays were not timed by themselves, because the machine's load hid them.

**The goal of 80 µs a step was missed.** These are three seeds of the first 34 s of real-peak.toml, on 16 cores of a quiet machine. The loop read its thread's clock once a step, which is included.

| a robot's step | times a second | µs |
| --- | --- | --- |
| any, at 6b640fb8 (one seed) | | 414 |
| any, now | 9 to 11 | 243 to 270 |
| only gossip, for a frame | 3.2 to 4.6 | 139 to 143 |
| only gossip, for a timer | 4.0 to 5.0 | 145 to 157 |
| with a review of the plan | 1.2 to 1.3 | 680 to 1,120 |
| for the vehicle, the dock or the plan | 1.4 to 1.5 | 292 to 319 |

So gossip is now half of a robot's time, and no function has over 4% of it. The kernel takes about 40 µs of a step.
In a simulation gossip is a quarter, stations are 27% and planning is 21%. 90 s of real-peak.toml took 92 to 97 s, side by side with 116 to 153 s at 2a90ffed, which simulated neither plans nor transfers.

**Plain Python has become slower,** since it now loops over bytes. A small simulation took 13.6 s where it took 9.9, and 600 real robots filled five cores.

On 8 cores each, with three seeds, and before stations had their present brakes for a flood:

| longest disagreement, s | 6b640fb8 | now |
| --- | --- | --- |
| flood.toml | 3.8, 4.4 | 5.1 to 6.7 |
| storm.toml | 8.4, 10.4 | 2.1 to 2.4 |
| moving-storm.toml with a split of 20 s, twice as many runs | 2.4 to 2.6, and promise 4 broke 600 to 700 times | 1.3 to 1.6, and promise 4 broke 0, 0, 0, 1, 2 and 8 times |

A third run of 6b640fb8 was worse, but its host was short of processors. The flood got worse because stations had stopped holding parcels back.

## Wrong guesses, and what was left
- I expected Cython to infer C types for local integers, since overflow is checked. It does so only for those in no arithmetic. These modules now ask for full inference. A literal of 2^31 or more is a Python object even then.
- A hash of our own for the tag would spare three objects a frame. But as plain Python it would be a hundred times slower than `hashlib`, and BLAKE2b is under 3% of a robot.
- One shared library for all modules should save misses in the page tables. It was not tried.
