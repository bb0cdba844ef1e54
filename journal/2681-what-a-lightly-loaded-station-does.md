# 2681. What a lightly loaded station does

## The problem
The 120 induct stations of three-seasons took 4 to 8 cores, though each has a parcel only every 6 s.

We ran season's 40 stations at its load, with 160 robots as real processes and with 300 in `skerry sim`. A real station took 2.4% of a core, of which 74% was in the interpreter and 14% in the kernel.
By `py-spy`, turns were 27%, the auction's step 16%, `epoll` 11%, reading messages 13%, HTTP 8%, handing work to the disk's thread 6% and the count of outcomes 3%. So there is no one hot spot.

| a simulated station, a second | before | after |
| --- | --- | --- |
| steps | 50 | 55, and in a shorter pair of runs 39 against 41 |
| wire messages, of which 13 are rows and their replies | 19 | 19 |
| turns | 21.9 | 14.5 |
| of those, for rows and their replies | 10.5 | 2.8 |
| for timers; the dock; chutes' reports; keepers | 6.0; 2.2; 1.9; 1.2 | 6.4; 2.1; 1.8; 1.2 |

## The changes
1. **Routine replication takes no turn** (`InductNode._replicate`). A message is routine if it comes from a member that is in step and brings no new header, while the station serves and no request waits. Only the ledgers are then stepped. If a primary's row changes or is committed, a turn follows at once. This gives all of the table's gain. The heartbeat had gone with any turn, and now has a timer.
2. **Fewer turns of the event loop.** A message is followed by its step at once, and the end of a sync is told in one turn.
3. **A collection every 10,000 objects,** in place of 700.
4. A node's own key is derived once, and the count of outcomes no longer works out the station's health every second.

Six real stations had syncs of 10 ms, and old and new ran on the same four cores. "New" has the first three changes and the key. Other work kept those cores full, so only processor time can be compared, and even that is inflated.

| ms of all six stations for a task that is saved and cancelled | old | new |
| --- | --- | --- |
| one client, both versions at once | 72, 85, 78 | 68, 74, 67 |
| 48 clients, alternately | 15.5, 12.0, 14.0 | 11.6, 11.0, 12.6 |

That is 11 and 15% less. We did not time the changes one by one. Journal 400 of commit e0382b6b measured 3.5% more tasks a second for the second half of change 2, and 6% less time for change 3.
The rate of 600 tasks a second was not measured, for lack of quiet cores, and these gains can't reach it from 340.

## What we left
- A turn itself costs what it did. It visits all six ledgers five times, and while a loading is in doubt it reads the belt's sensors about seven times. The test bed answers those from memory.
- Under load, FastAPI's dependencies take a tenth of a station, and each line of the log waits for the log's thread.
- An outcome stream wakes the event loop ten times a second.
- The greater danger was not the cost of a turn, but [a feedback that multiplied turns](bugs/2680-a-slow-disk-passed-for-a-silent-chute.md).
