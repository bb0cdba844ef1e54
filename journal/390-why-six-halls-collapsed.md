# 390. Why six halls collapsed on one machine

## The problem
On 32 cores, six-halls.toml [broke promises and stopped saving](262-six-halls-on-one-machine.md), while over a thousand processes waited for the disk.

All real runs below had 32 cores of their own. **Each is a single run of a shortened scenario,** and the host's other work varied, so differences under about 10% mean nothing.
Allocation times are from `benchmarks/slow_allocations.py`, which leaves out the last 3 s of the load.

## The cause
We listed where each blocked thread waited in the kernel. Over four fifths were in `rq_qos_wait`, the throttle that lets only a few writes to a disk be under way at once. About 240 were induct stations' threads, which is one for each.

The rest is inferred. A run has about 13,000 files of history, which Linux begins to write back after half a minute, and that fills the throttle. Each free turn then goes to a robot that waits up to a tenth of a second for a processor.
So syncs end more slowly than they are asked for. A robot that waits for its sync misses news, and the repairs keep the processors full.

## The choice
On one machine, a run of 500 nodes or more now keeps its history and the test bed's undo logs in `/dev/shm`, if that has room. The history is moved to the run's folder at the end. The nodes' disks stay real, and so do their syncs.

| cores, seed, length | records | most threads seen blocked | result |
| --- | --- | --- | --- |
| 32, 14305, 160 s | on the disk | 2,062 | 616 tasks saved and 2,032 refused |
| 32, 14305, 160 s, with fewer hurries and longer naps | on the disk | 2 | no promise broken; allocation p99 0.84 s from second 100, on 24 cores |
| 32, 14305, 75 s, on a busy host | on the disk | 1,838 | 627 saved and 347 refused |
| 32, 14305, 75 s | in memory | 3 | no promise broken; 0.95 s from second 35, on 25.5 cores |
| 22, 14306, stopped after about a minute | on the disk | 2,260 | 242 saved and 199 refused by second 52 |
| 22, 14306, likewise | in memory | 0 | 1,221 saved and none refused by second 63; not judged |

The two rows in memory also had the second rule below. The real run without those rules, further down, did not collapse either.

## Less gossip on a large site
Six halls mostly have too few records a second for a *rush*, so the rules that spare a rush its questions did not apply. Two rules now hold on any site with over 80 induct stations.

1. Nodes hurry only for a claim that comes alone.
2. They always rest for several round trips between questions, and don't ask a quiet neighbour that has relays of its own.

| six halls, simulated, seed 14310, from about second 20 to 40 | frames a second | summaries answered in the whole run | allocation p97; p99, s |
| --- | --- | --- | --- |
| before | 51,800 | 15,100 | 0.46; 0.52 |
| rule 2 | 52,700 | 10,900 | 0.47; 0.52 |
| **rules 1 and 2** | 47,600 | 11,100 | 0.42; 0.74 |
| and quiet nodes nap twice as long, not kept | 45,100 | 11,700 | 0.50; 0.59 |

That p99 is the third slowest of 282 parcels. With these rules, a parcel that drew eight or nine claimants took 1.1 s, and we can't tell from one seed whether they caused that.

| real, seed 14307, second 40 to 85, records in memory | cores | summaries answered in the whole run | allocation p99 | promises broken |
| --- | --- | --- | --- | --- |
| before | 26.2 | 188,600 | 1.08 s | none |
| rules 1 and 2 | 24.6 | 61,000 | 0.92 s | none |

## season.toml
Its two whole runs had an allocation p99 of 2.92 and 1.08 s, on 13.5 and 16.5 cores of a host that was short of processors. **We could not bring that tail about on a quiet host,** and did not run it past its second minute.

| run | allocation p99 | cores |
| --- | --- | --- |
| simulated, seed 14300, second 40 to 120 | 0.34 s | |
| real, seed 14303, second 25 to 80; records on the disk, and in memory | 0.40 and 0.40 s | 8.5 and 7.5 of 32 |
| real, seed 14308, second 25 to 50; likewise | 0.53 and 0.52 s | 7.6 and 8.5 of 12 |

None of the real runs broke a promise. In those on 32 cores, from second 25 on, no step of a robot or an induct station took 50 ms, and no sync 30 ms. In the slow allocations 98% of the nodes agreed within 0.2 s, and the rest took up to 0.3 s more.
The queue at the disk needs only a shortage of processors, so it may have caused the earlier tail. So may the one process that carries shared air.

## Wrong guesses, and what did not pay
- **That the disk was innocent.** Four runs of 40 s, on the disk or in memory, had at most four blocked threads, and only lacked processors. They may have ended too soon.
- **That robots or stations have a hot spot.** Their profiles are flat, and most of a robot's time is gossip on cold caches. Reading the world server's reports took 4 to 7% of it, and is now compiled and raises no exception. That was not timed by itself.
- **That one hall gains from records in memory on a quiet machine.** real-burst.toml, with seed 14309 on 16 cores, gave 0.56 s with them on the disk and 0.65 s in memory. They stay in memory, for machines that are short of processors.

## What is left
- Six halls have little slack. Their induct stations take 15 cores for the first ten seconds, and a save then takes up to 9 s.
- real-peak.toml takes 0.76, 0.74 and 0.75 of 2a90ffed's cores, which **misses** 0.7. Its allocation p99 was 0.29, 0.21 and 0.30 s, against 0.44, 0.36 and 0.46.
  Those are seeds 14320 to 14322, from second 50 to 100, with both versions side by side on four cores and their clocks at half speed.
- A run on several machines keeps its history on the disk, since it has to outlast a loss of power. It can still queue there.
- A run that is killed with SIGKILL leaves its records in memory, until the next run in the same folder.
