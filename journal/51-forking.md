# Starting 940 processes, and telling the truth about when they stop

**Start.** Nodes are forked from two *nurseries*: one that has loaded no SciPy and no web framework, and one for
the induct stations. `skerry run` on peak.toml has all 940 ready 4.9 s after the command starts. Each opens its
disk and then waits for the keeper's leave, so that second 0 is the same for all and no start-up is in a figure.

**Memory.** An idle eject station had 4.3 MB of private pages, and a robot 5.9 (small.toml, 25 s in). Nearly all
of that is the parent's pages, copied because one word on each was touched.

| tried in the nursery before forking | a robot's private memory |
| --- | --- |
| nothing but `gc.freeze()` | 5.8 to 6.0 MB |
| filling the heap's holes with Python objects of every size | 5.9 MB: no gain |
| filling them with `malloc` until the heap grows | **5.4 MB** |

I had guessed that the holes were in Python's own pools. They were in C's heap, where SQLite's many small
allocations each landed on a different page. What is left is reference counts.

**`down` and `up`.** Stamping `down` when the signal is sent is a lie: the node may be in the middle of a
handover on another core. The nursery reports a node only once `wait4` does, the keeper then serves whatever the
node had already asked for, and only then records `down`. `up` is recorded before the fork is ordered.

**Old disks.** Copying 940 SQLite files every few seconds would cost more than the nodes do, and be right only
to those few seconds. An undo log of each commit gives the disk as it was exactly 60 s before the crash.

**Nothing left behind.** Every child asks for SIGKILL when its parent dies. That needs no handler, so it holds
when the command is itself SIGKILLed, and it reaches stopped processes; tests/harness/test_fleet.py does both.
