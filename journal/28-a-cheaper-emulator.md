# A cheaper link emulator, and what a wake-up costs

**The problem.** The first emulator ([50](50-emulator.md)) took 0.7 to 0.9 cores at Hallbrook's peak. It had five processes that
each woke a thousand times a second, because a burst needed four shards. On many machines it also held frames back for up to
15.5 ms on every hop. All figures here are from a VM of 8 AMD EPYC cores, with `RADIO_GAP_S` at 10 ms, and each is one run. The
same run varied by a third from one quarter of an hour to the next (0.16 to 0.25 cores for the first row below).

## A benchmark with real nodes
The old benchmark had one process read all 640 sockets, so no datagram ever woke anybody. That hid the largest cost: waking
a process costs the sender 10 to 15 µs. `benchmarks/emulator.py` now runs 640 processes with the real loop and driver.

| load | one process | ingress and two shards | **one process and three senders** |
| --- | --- | --- | --- |
| peak: 3 background frames and 3 floods a second | 0.22 cores | 0.35 | 0.23 |
| scattered: the same frames, but no floods | 0.33 | 0.49 | 0.31 |
| burst: 29,000 frames a second | 0.90, **drops frames** | 1.35; lag p99 8 ms | 1.27; 10 ms |
| storm: 68,000 full frames a second | 0.85; 23 ms | 1.17; 10 ms | 1.10; **dropped frames in one run of three**, else 12 and 28 ms |

I had expected one process to be enough, having reckoned 6 µs a datagram. It is the cheapest at peak, and fails in a burst.
More shards cost 0.13 cores each all the time, and can't share out shared air. *Senders* do only the system calls, and only for
batches of over 16 datagrams, so they cost nothing while they sleep. I preferred them to threads that call `sendmmsg`, which I
did not build: on a full machine a thread can lose its core while it holds the interpreter's lock.

The storm is at this design's limit. The auction's own worst tenth of a second in storm.toml and flood.toml is about as heavy
(76,000 and 83,000 frames a second in `sim`), but its mean over the worst six seconds is a third of that.

## Fewer datagrams
- **The emulator keeps the gap.** A node ignores its radio for `RADIO_GAP_S` after urgent frames, so a datagram in that time is
  wasted. The emulator now holds them, which bounds a storm at one datagram a gap for each radio, not one a millisecond. The node
  sees the same frames at the same times, and no longer wakes to find out whether more came. That last saving is one that a
  real site does not get, unless its network card moderates interrupts.
- **Background frames** are batched ([29](29-background-frames.md)).
- **No read of an empty socket.** A number in shared memory tells the driver whether there is more. I did not measure this apart.

On the old protocol, all of whose frames were urgent, a short peak.toml went from 0.68 to 0.53 cores for the emulator, and from
5.74 to 5.21 in all. With the new protocol the emulator takes 0.29 to 0.30. That is more than the benchmark's 0.23, because robots
crowd together, and a frame has 11 hearers rather than 6.

## In the real scenarios
With the gap at 25 ms, on seed 304 and the same 8 cores, which real-burst.toml and the storms fill. The short peak is 100 s of
peak.toml without its faults, measured over the second half.

| run | emulator, cores | all processes | lag p99; max, ms |
| --- | --- | --- | --- |
| short peak, at 1aefbd7 | 0.71 | 6.29 | 0.9 |
| short peak | 0.31 | 2.93 | 1.7; 30 |
| real-burst.toml | 0.51 | 7.14 | 2.3; 8 |
| storm.toml | 0.33 | 4.98 | 2.3; 363 |
| flood.toml | 0.26 | 3.82 | 2.8; 225 |

No frame was dropped. Most of the gain at peak is the new protocol's. I have not traced the storms' worst lags; the likeliest
cause is a wait for a core.

## A flood's hop
On a quiet floor a hop takes 3.6 ms in real processes, and 2.8 in `sim`. The old entry said that rounding to the wheel adds
nothing, since senders don't keep time with it. Relays do: they answer 0.3 ms after a tick, so their quickest slot is 2.7 ms away,
not 2. I left it, as it errs against the nodes and a finer wheel would double the ticks. On a busy floor the gap counts for more.

Between machines, part-filled datagrams used to go to four peers a tick. Now one with an urgent frame leaves at once, and only
background frames wait, for 20 ms at most. That is at worst 63 datagrams a tick in a flood, and a late tick packs more into each.

## A robot's wake-up: five things that didn't help
At peak a robot now wakes 14 to 19 times a second, for about 180 µs. A ninth of that is in the kernel, and a sixth in the loop and
the radio's driver. The rest is the node's logic on cold caches. I tried settings side by side, each on a sixth of the robots or
half the stations of one run, which cancels the machine's noise:

| setting | µs a wake-up |
| --- | --- |
| none (two groups) | 178, 177 |
| pinned to a core | 180 |
| no garbage collector | 180 |
| `SCHED_BATCH` | 180 |
| the heap on huge pages | 175, and 24 MB a robot instead of 7 |
| induct stations on uvloop | 268 against 293: 0.04 cores in all, for a binary dependency |

I had guessed that address translation was a third of a wake-up. For the heap, it is not. None of these was kept. What is left to
gain is in waking less often, and in what the step does.
