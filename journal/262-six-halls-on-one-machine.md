# 262. Six halls on one machine

## Method
A run that has collapsed shows only what each kind of process could get, and not what it needs. So we slowed every process's monotonic clock and timeouts with a small preloaded library, as libfaketime does. At a sixth of the speed, six cores stand for 36.
That hides the limit of a single process, so it does not replace a run in real time. `benchmarks/timeline.py` prints a run's cores, saves and violations span by span.

## What six halls need
These are cores from second 30 to 40, in one slowed run each. Neither run broke a promise. Between them, the auction also changed.

| | robots | induct stations | emulator | world server | eject stations |
| --- | --- | --- | --- | --- | --- |
| with [waits that follow the round trip](260-waits-follow-the-round-trip.md) | 14.3 | 6.3 | 2.9 | 0.8 | 0.3 |
| with the changes below, and [the cheaper emulator](261-an-emulator-that-falls-behind.md) | 12.7 | 5.8 | 2.4 | 0.8 | 0.3 |

The run takes about 70 GB, and its processes are ready within a minute on six cores. The induct stations take 12 cores for the first five seconds.

An induct station took 20 turns a second. Seven were for dock messages, of which four came from idle robots, and those now need no turn. Nearly four polled a lift that had begun, which now waits for its reminders.
Nodes of a large fleet also sample their memory less often. These were not timed apart. The threads of the disk and of HTTP are about 7% of a station, so they explain only part of the rise in [177](177-overload.md). The rest of a station's profile is flat.

One regression was caught on the way. Stations that advise robots searched the whole floor for each robot's route, and took two thirds of the machine. They now follow the table of distances.

## Too few processors
Each is one run in real time, with its disks in memory. All ended with a report, and all broke promises 3 and 4.

| fleet | cores, and about how many it needs | tasks saved | before |
| --- | --- | --- | --- |
| two halls, 60 s | 3 of 6.3 | all 397 | not run |
| one hall, 35 s | 2 of 3 | all 134 | all, in some runs |
| one hall, 35 s, two runs | 1 of 3 | 121 and 109 of 134, with 5 refused in each | none |

On one core the stations need about 25 s to start, and a client gives up after 30.

## In real time, on a real disk, it still fails
A slowed run of 100 s, with its disks in memory, got about 22 cores beside other work. It saved all 2,000 tasks, broke promise 4 three times, and had an allocation p99 of 2.7 s from second 30 on.

These are the first 40 s on 32 cores of their own, with the run's folder on a disk. Each was stopped after 130 s.

| commit, seed | promises 3, 4, 5 and 6 broken | most processes that waited for the disk | seconds that the processors waited for their host |
| --- | --- | --- | --- |
| 4d6a35fa, 13330 and 13331 | no report by then | | 770 and 82 |
| 4d6a35fa, 13332 | 248, 282, 0, 35 | 1,499 | 165 |
| b2912dfb, 13330 | 467, 473, 4, 75 | 1,762 | 572 |
| b2912dfb, 13331 | 134, 162, 1, 0 | 1,288 | 213 |
| b2912dfb, 13332 | 0, 33, 0, 0 | 169 | 60 |

Allocation p99 was infinite or missing in all of them. The last saved every task, and broke nothing before second 40. The host was short in each, and the processes used 26 to 31 cores.
The disk is the next suspect: 5,640 processes sync to one file system, and also record their views in files that they have mapped. That is not traced. The next run should have its folder in memory, and the one after only its history.
