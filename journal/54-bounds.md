# Bounds, and why memory crept

The first soak ([07](07-what-each-is-worth.md)) showed a robot's PSS rising from 9.0 to 11.2 MB and an induct station's from 26.8 to 30.5, and couldn't say why:
it sampled no table, and pruned nothing in its hour. The limits are now in [docs/bounds.md](../docs/bounds.md), written before the next soak.

## What had no bound
Found by reading every container. All but the last have a test.

| what | how it grew | now |
| --- | --- | --- |
| requests pipelined on one connection | Uvicorn reads on after every answer, however many wait; no token needed | dropped above 32 |
| a mirror's list of rows to delete | by one a task, for as long as its disk failed | it stops taking copies at 4,096 |
| log lines | one for each bad request of a stranger's | 600 a minute of each level |
| corrupt disks set aside | one each time | the last three |
| SQLite's write-ahead log | kept the size of the largest commit, such as a catch-up | cut back to 1.1 MB |
| a site robot's distance fields | one for each goal, up to the test world's 1 GB | four |

Left as it is: a restart begins the retention anew, so then only `rows_max` bounds a station that restarts often. A time on the disk would have to be
the wall clock's, which may jump; letting mirrors prune would change the ledger's protocol.

## Taking stock
- **A `tables()` method on each node** was there already, and shows the flaw: the robot's listed two tables of about forty. The robot's and the eject station's are gone.
- **Chosen: the garbage collector's list.** After `gc.freeze()` it holds just what the node has made, and no shared page is walked. A robot of the full floor
  takes 0.2 ms for its tables (1 ms the first time) and 1 ms to read `smaps_rollup`. The first time also costs it about 0.3 MB of copied pages.
  That is with warm caches. In a real fleet on an overloaded host a sample took a robot 2.5 to 6 ms, and an induct station, with its 10,000 objects, 6 to 18; about half is `smaps_rollup`.
- Attributes are named from `__init__`'s code. `vars()` is shorter, but gives each object a real dictionary for good; we didn't measure by how much that slows it.
- The first rule for "still grows" compared medians, and failed a sound fleet: a digest's memory is a sawtooth. It now compares with the earlier stretch's fullest.

## The creep
One robot's inputs were recorded from a full-size `skerry sim` of soak.toml, and replayed in a fork. Private memory after 15 minutes, four runs each:

| | MB | gain from minute 4 |
| --- | --- | --- |
| as it was | 6.54 to 6.59 | 0.38 |
| frames memoised only where nodes share a process | 5.68 to 5.93 | 0.36 |
| **and the list of dead tuples filled before the fork** | **5.48 to 5.55** | **0.16** |
| and Python's pools plugged before the fork (3af8fc2) | 5.46 to 5.55 | 0.16 |

- Two caches of 256 frames, there for the simulator, cost every real robot 0.8 MB and could never hit.
- The steady part, 25 kB a minute, looked like a leak, but the resident size stood still. The pages newly copied were pools full of 208-byte blocks: tuples of 20 items,
  which Python 3.11 puts on a free list and never takes off. It ends at 2,000, or 0.4 MB, and frames with 20 items fill it in about half an hour. A robot that is started by itself still pays that.
- My guess was holes in the parent's pools. As in [51](51-forking.md), it was wrong.
- The rest is pages copied when a rare branch first runs, and tables on their way to their bound: a place for the longest queue yet, a channel's peers. An eject station with
  500 live blocks gains 0.9 MB in its first five minutes in this way, and 0.1 in the next five. Induct stations were simply keeping every task: 1,400 blocks and 0.1 MB for every two minutes on small.map.
- This accounts for the shape of the 2.2 MB, but not for all of it: no full-size real fleet was run for this entry.

## A rehearsal
soak.toml's kinds of fault on 130 robots, 12 induct and 45 eject stations, 2,200 tasks an hour, retention 450 s, for 33 minutes as three machines on loopback, before the free list was filled.
No promise was broken. `python benchmarks/soak.py DIR 300`, means:

| five minutes from | 180 s | 480 | 780 | 1,080 | 1,380 | 1,680 |
| --- | --- | --- | --- | --- | --- | --- |
| robot, PSS in MB | 6.8 | 6.9 | 7.0 | 7.0 | 7.0 | 7.1 |
| induct, PSS in MB | 25.1 | 25.3 | 25.5 | 25.6 | 25.6 | 25.7 |
| induct, rows | 57 | 92 | 99 | 98 | 90 | 97 |
| belt wait, s | 14.8 | 17.0 | 9.9 | 14.2 | 10.4 | 15.9 |

It found no bound exceeded and no growth, but it did fail the belt wait: 15.5 s above the dock bound against 14.5. So few robots leave that hall in fifty pieces,
and the wait swings by more than the 1 s allowed. The limit is meant for peak, and stays.

## Also
A node whose keeper left with a call unread got a reset instead of an end, and wrote a traceback as `skerry up` stopped (tests/harness/test_drivers.py).
