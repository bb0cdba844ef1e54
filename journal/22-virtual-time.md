# 22. Virtual time

`skerry sim` is where the auction is tuned and where the fuzzer runs, so it has two jobs: step nodes exactly as
real processes would be stepped, and cost little beside them.

**Whole milliseconds, a list for each.** Hallbrook has about a hundred happenings a millisecond; a fuzz case has
none in most. A heap of happenings would suit the second and a ring of lists the first. We keep a list for each
millisecond that has anything, and a heap of those milliseconds. A frame's delay is rounded to the nearest
millisecond, which leaves its mean as it was. Timers are rounded up, as `poll` does.

**No NumPy for a frame.** The first idea was to draw losses in batches. But a millisecond holds only about five
frames, too few to pay for an array call. A loop over lists with one random number for both loss and jitter
takes 0.55 µs a delivery.

**The same stepping rule as the real loop:** a frame wakes a quiet node at once, and after a step with frames the
next ones gather for 10 ms. What is sent to a paused node waits for it, as in a socket.

| measured | how | result |
| --- | --- | --- |
| driver alone, 640 radios that only beacon | `python benchmarks/world.py` | 53,000 steps and 64,000 deliveries in 90 ms, plus 19 ms for links, a virtual second |
| the first 40 s of peak.toml with the auction | py-spy, on a crowded machine | 37 s of CPU, about a fifth of it the driver's and the world's |

So the nodes are what a simulation costs, and we stopped tuning the driver there.

**One history a seed.** Every purpose has its own random stream, named by a string, and every life of a node too.
Sixteen fuzz seeds under each of the three strategies gave the same bytes under two values of `PYTHONHASHSEED`,
run in opposite orders in one process each, so no cache leaks from one run into the next. A test holds one scenario
to that.

**What it flatters.** Nodes take no time to think, disks none to sync, and a dock or wire message takes 1 ms. A
pause never falls in the middle of a step (a power cut can, under the fuzzer). Only real processes show a node that
falls behind.

`benchmarks/world.py` has since been deleted. Commit 13cb8e3 has it.
