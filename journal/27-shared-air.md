# Shared air: one model for both drivers, and a millisecond that made frames collide

**The problem.** Under the airtime cap frames never collide, so a protocol could have every neighbour answer at once
and pay nothing. `mac = "csma"` in scenarios/FORMAT.md describes 802.11 broadcast in microseconds. Both drivers work in
milliseconds, and `run` has to keep up with 640 radios in real time.

## One model, not an approximation
I expected to need a statistical stand-in for real time, fitted to `sim`. It turned out that the exact model can run a
little behind the clock. Every frame carries its sender's timestamp, and the scenario delays each frame by 2 ms after its
transmission. So the emulator replays the last millisecond's frames in microseconds, and still delivers on time. Both
drivers call the same `SharedAir`. The price is that it can't be split: any sender may delay any other, so it runs in one
process, and is refused on several machines.

## The same code gave different losses
`benchmarks/emulator.py` runs the same bare nodes on both drivers. Its `peak` load is three floods a second.

| frames lost at `peak` | `sim` | `run` |
| --- | --- | --- |
| nodes send when they are woken | 10.8% | 10.3% |
| each sender has a random phase within the millisecond | **7.4%** | **7.9%** |

Both drivers wake nodes on whole milliseconds, so relays that cannot hear each other started together. I had foreseen that
for `sim`, and wrongly thought that real processes would be spread out by themselves. The benchmark showed 7.4% against
10.3%, and the emulator got phases too. It takes the phase off again on delivery, so that delays don't grow.

With phases, on a VM of 8 cores. *Age* runs from sending an urgent frame to the step that gets it, and includes the gap
between wake-ups.

| load | frames a second | lost in `sim` | in `run` | age in `sim`, ms | in `run` | `run`'s lag p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| scattered | 3,800 | 0.9% | 1.0% | 4.3 | 4.7 | 1.0 |
| peak | 3,800 | 7.4% | 8.2% | 7.9 | 7.8 | 1.1 |
| burst | 29,000 | 16.3% | 16.2% | 8.0 | 9.9 | 8.8 |
| storm | 68,000, full | 66.1% | 66.0% | 105 | 110 | 9.7 |

The gap was 10 ms then. Each row is one run; the first run of `peak` gave the 7.9% above. In the last two rows the nodes kept
the machine nearly full, and in the storm they heard 5% fewer frames than in `sim`.

## Against ns-3
`tests/world/test_csma_against_ns3.py` plays 6,000 made-up frames through ns-3.37's 802.11a model with its default settings,
over the same distances. Nothing was adjusted, and I wrote the tolerances down before the first run.

| floor | load | lost | by ns-3 | mean delay, µs | by ns-3 |
| --- | --- | --- | --- | --- | --- |
| small, 30 robots | quiet | 0.8% | 0.8% | 491 | 423 |
| | busy | 12.6% | 11.9% | 1,262 | 1,203 |
| | saturated | 58.6% | 56.8% | 167,221 | 173,996 |
| | floods | 40.4% | 38.6% | 2,085 | 2,582 |
| shed, 500 robots | quiet | 2.6% | 2.5% | 497 | 429 |
| | busy | 32.1% | 31.3% | 1,974 | 2,147 |
| | saturated | 60.2% | 56.3% | 58,754 | 69,107 |
| | floods | 28.9% | 27.4% | 1,206 | 1,157 |

The model loses up to 7% more frames than ns-3, and never fewer. On idle air it is 68 µs slower, because FORMAT.md always backs
off and the standard does not. In a crowd it is up to 19% quicker; I have not found out why. The test keeps five of the rows.

## Python was not fast enough, though my benchmark said it was
On the opening mesh, where a frame has 6 hearers, Python kept up with 30,000 frames a second, and I nearly stopped there.
In real-burst.toml robots crowd round the stations, a frame has 15 hearers on average, and each of those has several
overlapping signals to compare. I replayed the frames of the seconds round the burst (11,500 a second, 37,000 at most)
through one shard, without the sockets:

| event loop | cores, mean | in the worst 100 ms |
| --- | --- | --- |
| Python | 0.77 | 2.36 |
| C | 0.27 | 0.72 |

It was also 40% of that scenario's time in `sim`. NumPy is no help, since each event depends on the one before. I did not
try to tune the Python: it needed a factor of three.

So `csma.c` repeats the event loop, and is compiled in 0.3 s when a fleet of 100 radios or more first needs it. Without a
compiler Python does the work. Two implementations are a burden, which is only bearable because they can be compared
exactly: the C has Python's random generator, and a test holds them to the same bits. So a seed gives the same history with
a compiler and without. That test also passed under the address and undefined-behaviour sanitizers.
