# 2920. Three seasons whole

## The problem
six-halls.toml stopped saving on a quiet host, and three-seasons.toml had never run whole. Its first whole run (053b0d06, seed 292001) filled all 32 cores from its first minute on. It refused 1,339 of 5,941 tasks, and broke promises 3, 4, 5, 7 and 8.
We did not keep that history, so the breach of promise 8 was not traced. It showed in one more overloaded run, and in no other.

Each real run below is a single one of `benchmarks/short_run.py`, on 32 hyperthreads.

## The disk's turns
Nine in ten blocked threads waited in `rq_qos_wait`, where Linux limits the writes that are under way. The machine then made under 1,000 writes a second, while a disk of that kind makes 43,000.
A thread holds its turn while it waits for a processor, and a robot waited behind a hundred others. A robot of a run now syncs on a thread that has a higher priority than any robot's logic.

| six-halls, seed 272062 | steal | result |
| --- | --- | --- |
| before, to second 40 | 496 s | 1,500 samples of blocked threads; promises 3, 4 and 5 broke |
| the same with the disks in memory | 156 s | 16.5 cores; no promise broke |
| real disks and that thread, to second 60 | 212 s | every task saved; 3 and 4 broke; it had recovered by second 40, and took 18.7 cores; allocation p99 1.08 s |
| with all that follows, to second 60 | 14 s | no promise broke; 18.6 cores; allocation p99 0.84 s |
| the same, to second 90 | 1,855 s | **it stopped saving again,** with robots and stations waiting for turns |

A fresh virtual machine loses 3 to 9 cores to its host while its memory is first written. The later runs had that done beforehand.

## The root's share of the air
A simulation of three seasons, which lacks no processors, had spells of ten seconds in which nine records in ten were flooded after their wait of 0.7 s. The root's own records took up to 1.7 s to leave.
Calls were sent whatever a node's share of the air, but were charged to it. The root acknowledges every call of the site, so it ran into debt, and its waves waited. The floods then jammed the air further. Calls are no longer charged.

| three-seasons, simulated, seed 292001, second 20 to 58 | thousand frames a second | allocation p99 in each 10 s |
| --- | --- | --- |
| before | 40 to 42, and later up to 107 | 0.97, 0.98, 0.95, 1.00 |
| calls not charged | 31 to 33 | 0.78, 0.82, 0.79, 0.83 |
| also no naps for relays while there are waves, and no rush ends those rules | 32 to 33 | 0.62, 0.64, 0.68, 0.81 |

Relays no longer nap between waves. We kept the rush, for the sake of merges, so the gain of the naps alone is not known.
In real time, calls that are not charged gave 19.4 cores and an allocation p99 of 0.90 s from second 40 to 90. [The results](../docs/results.md#as-real-processes) have the whole run.

## Strain
Overloaded robots cost 5.9 ms a second, against 3.7. Half of it was gossip, with frames full of repairs, and most frames were stale when read. The round trip that paces repairs was capped at 0.12 s.
A node now measures how late its own alarms ring, which is nothing in a simulation. Its questions, frames and reviews slow down in proportion.

In these runs of three seasons, 18 busy loops took their cores from about second 20 to 50.

| multiples of the strain: frame, question, round trip | refused | worst allocation in each 11 s from second 22 on, s | allocation p50 from second 70 |
| --- | --- | --- | --- |
| **2, 30, 5** | 1 | 59, 42, 44, 24, 30, 25 | 2.7 s |
| 5, 50, 8 | 0 | 65, 58, 46, 35, 31, 21 | 6.8 s |

**Neither had recovered by second 100.** Both still took 29 cores, and broke promises 3, 4 and 5. The second also broke 7. We made no such run without strain. The overloaded runs before it never improved.
A backlog has no bids ahead, so its listings and bids are flooded, and floods cost this site about all that the machine has.

Strain may cost a burst something. With it and without it, side by side, skewed-burst.toml had allocation p99s of 0.72 and 0.71 s on one seed, and 0.81 and 0.62 s on another.

## What failed
- **Taking the lesser of two successive alarms,** to ignore a pause. A starved node runs several steps in one turn, so we infer that it saw no strain. Alarms are now weighted by time.
- **Looking for a hot spot.** No compiled function had over 5% of the overloaded machine.
- A wait of 1 s for a wave, with beacons every 0.42 s and no rush, collapsed on a host that took 7 cores. That run shows nothing about them.

## What is left
The slowest allocations are records that waited their 0.7 s, so a shorter wait for ties alone is the next thing to try. A shorter reach for intents, fewer records for a parcel and a cheaper step were not tried.
