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
FIGURES

## Wrong guesses, and what was left
- I expected Cython to infer C types for local integers, since overflow is checked. It does so only for those in no arithmetic. These modules now ask for full inference. A literal of 2^31 or more is a Python object even then.
- A hash of our own for the tag would spare three objects a frame. But as plain Python it would be a hundred times slower than `hashlib`, and BLAKE2b is under 3% of a robot.
- One shared library for all modules should save misses in the page tables. It was not tried.
