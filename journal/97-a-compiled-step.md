# A compiled step, a filter in the kernel, and the emulator's stall

## The problem
At 13cb8e3, a storm on a moving fleet used all of 16 cores, and promise 3 broke because nodes waited for a processor.
A robot's step ran through about thirty Python functions, and with 640 processes all of them, and their objects, were cold.
[09](09-two-speeds.md) had turned native code down, because it would be a second implementation. Cython avoids that: the source stays plain Python,
a `.pxd` file beside it gives the C types, and without a compiler the same file runs as it is.

## How it was measured
The load was moving-storm.toml cut to 40 s (the burst at 5 s, the split from 12 to 30 s), as real processes on 16 cores, and profiled with `perf`.

Cores say little, because the load is elastic: cheaper steps come sooner, so they send more frames, which cause more steps.
The figure is therefore the robots' processor time for each frame that was heard. All four builds had the gossip of eb34f21, which was still being tuned.
Two runs went on at once, on the halves of a 32-core machine that did nothing else, and there were three seeds.

| build | µs a frame heard | million frames heard | cores, all processes | merge time, s |
| --- | --- | --- | --- | --- |
| plain Python | 97, 102, 99 | 4.5, 4.0, 4.2 | 15.0, 14.2, 14.4 | never, three times |
| compiled: the table, the transceiver, the loop and the emulator | 70, 72, 77 | 6.0, 5.4, 5.1 | 14.4, 13.8, 14.0 | 3.2, 4.2, 4.0 |
| **and gossip** | **65, 65, 67** | 6.0, 5.6, 5.6 | 13.7, 13.0, 13.2 | 1.3, 5.6, 2.8 |
| and the bidder, its bundle, damping and adverts (dropped) | 64, 65, 69 | 5.9, 5.6, 5.5 | 13.2, 12.9, 13.4 | 1.4, 1.4, 6.4 |

**Compiling takes a third off a frame, but only a tenth off the storm.** Every one of these runs was short of processors and broke promise 3.
The rest has to come from fewer steps. On a busy machine, compiling the planner, rebalancing and `RobotNode` as well gained no more than the noise.

## What was changed
**The claim table** keeps each record as its 25 bytes, in a list for each belt, and reads single fields from the bytes. It used to make a tuple of ten numbers for
each new record, and enter that in four dictionaries and a set. A `Claim` is now made when a bidder asks, and a node is told only of the changes that name it,
are on its belt, or leave a parcel unclaimed. Heartbeats are read from the same lists, and their second copy is gone. Interpreted, this gains next to nothing
(a simulated storm took 223 s instead of 227, with the same 1.66 million views). But it is the form that a compiler can make cheap.
I did not go on to one `bytearray` for a belt. Comparing rows would then be a loop over bytes, which is quick only when compiled.

**The build.** A compiled file's name holds a hash of its sources, and an import hook uses only files whose names are right. So a stale one is never run.
The usual way, a `.so` file beside each module, lets an old binary hide an edit.
Integers are checked for overflow, and fused multiply-adds are off, so that both builds give the same history. `tests/test_compiled.py` compares them.

**The filter.** A frame wakes a node unless it has the node's own digest. On a site one socket holds the frames, and a second, with a classic BPF filter, only wakes.
Two sockets with opposite filters would lose or double a frame that came between the two changes of filter. The plan's stamps had been background frames, and would now have
woken every neighbour, so a stamp borrows the digest that its sender last heard. Between machines, a frame leaves at once if its digest is new for its sender or differs from the other machine's.

## The emulator
These are single runs on a busy machine. In the runs above, with all 32 cores nearly full, lag p99 was 12 to 25 ms compiled, and 21 to 30 ms as plain Python.

| | before | after |
| --- | --- | --- |
| lag p99; most, in the storm | 13 ms; 37 ms (13cb8e3) | 6.6 to 7.3 ms; 19 to 105 ms, with a fifth more frames |
| the same, when 600 moving robots are frozen for 3 s | 116 ms; 225 ms | 9.7 ms; 96 ms after the first 5 s, and 273 ms within them |

**The stall was the world server's.** Frames count as late while the links are overdue. A thread that printed the server's stack whenever a tick was late
found it finding new routes for all 600 robots, at each start and end of a freeze. A robot now keeps its way, and the server answers at most 16 calls between two looks at its clock.
I had guessed the disk, garbage collection and the pickling of links. Writing 200 MB with `fsync` six times during a storm caused no stall, the longest collection took 33 ms, and unpickling is 0.3% of the shard.
What remains above 40 ms is a few frames in a run's first 0.1 s, the freeze itself, and the run's end, when the world server has stopped posting links.

The shard is compiled, and holds a napping node's frames until the nap ends. It still takes about half a core in the storm, and its senders as much again, mostly in the kernel.

## Tried, or looked at, and dropped
- **Cython's full type inference.** It made `1 << bits` a C shift, which overflowed in the summaries. Only declared variables get C types.
- **Looking at every radio's queue at every tick** was a third of the interpreted shard. Each queue is now checked only when it may be due.
- **`sendmmsg`.** A datagram's cost is the wake-up in the kernel, and not the call, and Python has no binding for it. Not tried.
- **Compiling the history's writer.** Recording views is 2.3% of a compiled robot. Not tried.
- **Induct stations** take a sixth of the storm. A third of that is the auction, and the rest is spread over asyncio, HTTP and the ledger.

## What is left
No function of a compiled robot takes more than 7%, which is checking a frame's tag. Waiting and waking take 15%.
Each generic operation of Python that remains costs a few cache misses, so a step gets cheaper only a little at a time. Fewer steps gain more.
