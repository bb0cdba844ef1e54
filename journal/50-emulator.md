# The link emulator: a mast, shards, and plain Python

*This is the first emulator. [28](28-a-cheaper-emulator.md) says what replaced it.*

**The problem.** Hallbrook's peak was expected to need 70,000 deliveries a second, and ten times that in a
burst, within about one core and 10 ms of lag. An earlier spike had spent 2.4 cores on eight relay shards.

**Who owns what.** The airtime cap belongs to the receiver, so shards are by receiver and each must see every
frame. I considered three ways to get it there, and built only the last:

- A node sends to every shard. That multiplies the system calls in the coldest processes, and across machines
  it is shards x machines datagrams a millisecond.
- Shards by sender, with the cap kept in shared memory or in the receiving node. The first races; the second
  makes a node pay for frames that it never hears.
- One *mast* a machine collects, and hands batches to the shards and to other machines' masts. It costs a
  stage, but the scenario's 2 ms of delay hide it: the mast ticks half a millisecond ahead of the shards.

**Why not `sendmmsg` and NumPy.** A 1 ms batch holds about 20 deliveries a shard, too few to repay NumPy's
overhead for each call, and the kernel's cost for each datagram stays. Sending *fewer* datagrams helps more:
all that is due for one radio in one tick goes as one. I did not build the other, so this is reasoning; the
table is why I stopped.

`python benchmarks/emulator.py`, on a 32-core VM that others were using. Cores are the mast's and the shards'.

| load | shards | deliveries a second | cores | lag p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 7,000 frames a second of 100 bytes | 1 | 42,600 | 0.51 | 0.35 / 0.67 |
| | 4 | 42,600 | 0.93 | 0.21 / 0.35 |
| | 8 | 42,900 | 1.41 | 0.16 / 0.81 |
| 70,000 for one second | 1 | 426,000 | 2.43 | 643 / 1,378 |
| | 2 | 427,000 | 2.17 | 23 / 105 |
| | 4 | 425,000 | 3.07 | 1.2 / 17 |
| | 8 | 426,000 | 3.76 | 0.29 / 13 |
| the same, of 1,200 bytes (332,000 more lost to the cap) | 4 | 93,700 | 2.10 | 0.26 / 6.6 |

A shard costs 0.13 cores just for waking a thousand times a second. One would do for the peak; Hallbrook gets
four, for the bursts. Even so **a burst of small frames at ten times the peak is over the 10 ms aim**.

**Jitter on the grid.** Rounding each delay up to the next 1 ms slot would add 0.5 ms a hop, 17 ms across the
hall. Instead the slot itself is drawn. Since senders don't keep time with the wheel, delays are still uniform
over 2 to 4 ms (tests/harness/test_emulator.py measures it).

**Lag can't hide.** It runs from the sender's timestamp, so time in a socket's queue counts. A datagram that the
kernel dropped for want of room counts as a minute late. And while the keeper is late with the links, every
frame counts as that late: the first version missed this, and a stalled keeper would have looked perfect.

**A bug that the benchmark found.** `select` fails on descriptors above 1,023, and the benchmark held more. So
would any machine with a thousand stations. Everything waits with `poll` now.

**In a real burst the keeper is the weak part.** In two runs of 300 tasks at once, on a machine with a load average
of 100 to 300, lag p99 was 1.3 and 2.3 ms but the worst was 205 and 483 ms, on all shards alike. I suspected route
planning. py-spy gave that a tenth of the keeper's time, and the keeper was busy for only a fifth of the 7 s
sampled, so it was more likely waiting for a processor. Not mended.
