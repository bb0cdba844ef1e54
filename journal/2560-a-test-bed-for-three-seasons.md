# 2560. A test bed for 3,300 solid robots on one machine

## The problem
three-seasons.toml has 4,320 node processes and shared air. By a profile of 57012377, the emulator's busiest process would have needed 2 cores and the world server 1.1, and the test bed about 5 in all.
Only a fifth of that emulator process was the model. Links were 29% of the world server, and each reading of a station's sensor waited for it.

## The radio
| option | why it was, or was not, built |
| --- | --- |
| Shard the delivery, and keep UDP | Every frame would still cost the model's process a `recv`, and every quiet frame a datagram and a timer. |
| Cut the air into strips that overlap by 30 m | It changes the model's results a little, and the model was not the limit. |
| One log of frames, which hearers read in place | Each of 3,420 processes would have faulted in every page of it. |
| **A ring for each radio in each direction, and an `eventfd` to wake it** | Built. A quiet frame costs one copy, so the holding of quiet frames and the sender processes are gone. |

The model's process passes its verdicts to the shards in one batch a millisecond. It uses the links where the `links` process has put them, without a copy.

This is what the rings gain by themselves, with the same product on both sides (5113430e and its parent). The runs alternated, on four cores of a busy machine. They had 400 solid robots and 8,000 parcels an hour, and were measured from second 15 to 45.

| seeds 1, 2, 3 | sockets | rings |
| --- | --- | --- |
| emulator, cores | 0.22, 0.21, 0.23 | 0.13, 0.14, 0.15 |
| its lag p99, ms | 3.7, 3.7, 3.4 | 2.3, 2.3, 2.1 |
| robots, cores | 1.20, 1.25, 1.29 | 1.03, 1.15, 1.23 |
| induct stations, cores | 0.71, 0.80, 0.83 | 0.67, 0.78, 0.81 |
| frames a second | 3,750, 4,240, 4,260 | 3,580, 3,790, 4,430 |

**So robots seem 5 to 14% cheaper in a run, and stations 2 to 6%, and that is no gain of the product.** A site's `UdpRadio` still makes its system calls.
We timed that driver alone, in 195 processes on loopback that each heard 226 frames a second, sent 19, took 24 steps and changed their digest 10 times. It took 4.3 ms a second: 2.1 to read, 1.0 to send and to fan the frames out in the kernel, and 1.2 to replace its filter.
That is as much as all the rest of a robot of season.toml. No run has ever included it.

The median allocation was longer with rings in all three pairs, 0.10 to 0.12 s against 0.06 to 0.09. About half of those parcels need no radio, so that median jumps, and we did not trace it.
In `benchmarks/emulator.py`, a flood's hop takes 3.9 ms against `sim`'s 3.2, which is the difference that the emulator had with sockets.

## The world server
- **Links** have a process of their own, and a witness of several machines has a second.
- **A station keeps a sensor's reading** until the world server counts a move of one of its parcels. In 30 s of season.toml, 59,600 of 60,400 calls were such readings.
- **Reports and calls were not dealt out by robot.** Each report reads the holds, the batteries and the lifts, so further processes could only have encoded and sent them, which is about a quarter of the work. The world server takes 0.5 to 0.6 cores at this size. **With scanners it needs 1.24 cores and the air 1.26,** so a fleet of those still needs both to be split or made cheaper.

## The models
A heap of numbers replaced `heapq`'s tuples, square roots and batteries are compiled, and the innermost loops check no bounds. The histories of 24 fuzz seeds and of 12 s of season.toml stayed the same.

| on the floor of three seasons, warm | before | after |
| --- | --- | --- |
| shared air, cores for 100,000 frames a second | 0.53 | 0.29 |
| links, ms a tick | 14.0 | 9.2 |

**`skerry sim` gained too little to measure** on a machine whose timings varied by a fifth. The test bed's compiled code is 6% of a simulated season, and we estimate its Python at as much again. The rest is the nodes.
Huge pages for the simulator's heap were tried again. They gave 29.7 and 30.3 s, against 27.0, 32.5 and 33.0 without, and were not kept.

## Records, drains and the checker
These three come from e0382b6b. None was timed by itself here.

- A run of 500 nodes or more on one machine keeps its history and undo logs in memory until it ends ([bug 730](bugs/730-too-few-processors.md)). The nodes' disks stay real.
- All chutes ask for their drains within 45 s, where 4,800 took four minutes. That commit had 20 s, which would have added to the peak of three seasons' start.
- The checker looks at stations outside a ledger only where they could change its verdict.

## At full size
Each is a single run of `benchmarks/short_run.py` on a quiet machine with 32 cores, which seem to be hyperthreads. *Half speed* slows all clocks, so that the machine stands for 64 cores.
A run's figures are for its last 10 to 30 s.

| scenario, seed; code | seconds | cores: robots; induct stations; test bed | busiest process of the test bed | result |
| --- | --- | --- | --- | --- |
| three-seasons, 256001; b04d04ab, before gossip had waves | 66 | 14.3; 8.5; 3.3 | world server, 0.63 | No parcel was allocated, and promises 3, 4, 5 and 7 broke. |
| three-seasons, 256002; fc64cfc2 with the waves of a0a66d80 | 76 | 15.7; 6.3; 2.7 | world server, 0.52 | 10 of 421 were allocated, and promises 3, 4 and 5 broke. The emulator's lag p99 was 10 ms. |
| the same at half speed | 31 | 17.2; 4.4; 2.8 | the air, 0.63 | No promise broke. Allocation p99 was 0.84 s. |
| six-halls, 256003; the same code | 61 | 10.9; 6.2; 2.1 | world server, 0.52 | No promise broke, and no task was refused. Allocation p99 was 1.45 s. |

Those cores are 5 to 23% too low, since the script then counted the time that it took to read /proc. The reports gave 28.9, 29.2, 25.9 and 25.4 cores in all.

**At full speed three seasons fill the machine from second 0, and had not recovered after 90 s.** At half speed the first 20 s took about 33 cores, and the next 20 s about 26. So the start is the peak, but what follows does not fit either.
A robot that is late does not get cheaper. With robots waiting for a core 63% of the time, the fleet still sent 45,000 frames a second.

Three more runs had 6047fc13 with the gossip of 4e07871e, and a script that counts rightly. The host was busy: in the first two, the machine's processors waited 510 s for it, against 13 to 160 s above.

| scenario, seed | seconds | cores: robots; induct stations; test bed | result |
| --- | --- | --- | --- |
| three-seasons, 256004 | 66 | 8.1; 14.4; 2.4 | **It stopped saving:** 193 tasks were saved, and 790 refused. Every induct station had a thread that waited for the disk. |
| six-halls, 256005 | 101 | 6.7; 16.7; 2.1 | **It stopped saving too:** 560 were saved, and 1,206 refused. Our time limit ended it before it was judged. |
| three-seasons with scanners, 256006, at half speed | 24 | 34.9; 8.3; 5.7 | Promise 4 broke, and allocation p99 was 2.4 s. No vehicles touched. The radios sent 107,000 frames a second. |

A last run of three seasons had 2df4b91c and seed 256007, for 56 s, on a host that made it wait 716 s. It saved 1,079 tasks and refused 3, and no thread waited long for the disk. So a shortage of processors does not always bring the stop.
It allocated no parcel, and broke promises 3, 4 and 5. The test bed took 2.4 cores. The emulator's lag p99 was 87 ms, and it lost frames in two spans of 10 s.

We had guessed wrongly that records in memory would end the stop. They take only one load off the disk.

Three seasons took about a minute to start, 71 GB, and a minute to drain for 15 s and be judged.
