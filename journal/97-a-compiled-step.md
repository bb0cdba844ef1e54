# A compiled step, a filter in the kernel, and the emulator's stall

## The problem
At 13cb8e3, a storm on a moving fleet used all of 16 cores, and promise 3 broke because nodes waited for a processor.
A robot's step ran through about thirty Python functions, and with 640 processes all of them, and their objects, were cold.
[09](09-two-speeds.md) had turned native code down, because it would be a second implementation. Cython avoids that: the source stays plain Python,
a `.pxd` file beside it gives the C types, and without a compiler the same file runs as it is.

## How it was measured
The load was moving-storm.toml cut to 40 s (the burst at 5 s, the split from 12 to 30 s), as real processes on 16 cores, under `perf`.
**The machine was not quiet,** and the same build differed by up to a third between one quarter of an hour and the next. So compare only within a column.

Cores say little, because the load is elastic: cheaper steps come sooner, so they send more frames, which cause more steps.
The figure is therefore the robots' processor time for each frame that was heard. Each number is one run.

| build | µs a frame, early runs | µs a frame, later runs |
| --- | --- | --- |
| plain Python, with records as tuples in dictionaries | 82 | |
| plain Python, with records packed in lists | 78 | |
| compiled: the table, the transceiver, the loop and the emulator | 55, 56, 57, 61 | 80 |
| and gossip | | 64 |
| and bidding, rebalancing and `RobotNode` | 52, 54 | 60, 66 |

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
