# What a run costs besides the radio

**The problem.** At 1aefbd7, peak.toml took 4,169 processor seconds from start to report, on an 8-core VM (seed 701). Once the radio's
traffic falls to a third, whatever runs regardless of it becomes a large share.

**How I looked.** py-spy on single robots was of little use: a robot runs for under 1% of the time, and most samples fell in `poll`. A
timer on each process's own processor time (`ITIMER_PROF`, started after every fork) samples all 940 in proportion to what they cost.
My first version appended every sample to one file. On a saturated machine the emulator then waited half a second at a time for that
file's lock, behind robots that were waiting for a processor, and I took that for a fault of the network. One file a process mended it.

Thousandths of a core at peak, with the old gossip and the new emulator:

| part | cost | what was done |
| --- | --- | --- |
| vehicles' reports: the world server, the robot's wake-up and its handling | about 200 | a moving vehicle reports once a second, not twice |
| the load's reading of every open task every 5 s: client, HTTP server and quorum read | about 170 | a station's tasks are read at one instant |
| asyncio in the induct stations | about 100 | Uvicorn ticks once a second, not ten times |
| the world server | 98 | reports go out on a 10 ms grid; routes are 2.6 times faster, and the same |
| all 300 eject stations | 32 | nothing: a third of it is the minutely record of their memory, and they wake for nothing else but work |

## Reports once a second
A robot's bids then rest on a position that is up to 1.5 m old, against a margin of 24 s. `skerry sim` of peak.toml, seeds 721 to 728 pooled:

| reports | mean belt wait | p99 | claims kept |
| --- | --- | --- | --- |
| twice a second | 1.04 s | 11.6 s | 92.1% |
| once a second | 1.01 s | 11.0 s | 92.0% |

Arrivals, loadings and stops are still reported at once. The driver for real vehicles has the same rate. I had planned a channel
for reports that would not wake the robot. It would have saved about as much, in the emulated world only, with far more code.

## Reading together
Listing a station's open tasks would take one request in place of eight. But a listing is not a quorum read, so the run would have
checked less. Instead each task is read as often and in the same way as before, but all of a station's at the same instant, so that
the station and its replicas wake once, with warm caches. In the first 180 s of peak.toml, on three VMs each way, the stations and the
client together cost 0.24 to 0.25 of what the robots did, against 0.28 to 0.30: a gain of about 0.1 cores. Those runs took 3.2 to 3.4 cores in all.

## The start
Each induct station spent 0.11 to 0.15 s building its HTTP API *after* its logic had started, and heard nothing meanwhile. Forty of
them took 6 processor seconds at second 0, when every other node is starting too. Building a second API in the same process still
took 0.08 s, so warming the parent before the fork would not have helped. The API is now built first, and in a run that is before second 0.

Drawing the load of sixteen-halls.toml took 18 s, since a table of three million shares was summed again for each task, and the floor
kept a second copy of its 540 MB of distances. Both are gone.

## Tried, and dropped
- **Skipping the shelving of links whose rectangle has none,** by a summed-area table: 0.37 to 0.20 ms a tick at best, or 0.002 cores.
- **`SCHED_BATCH` for robots,** since a third of their context switches are involuntary on a full machine. Switched on and off during
  a run of six-halls.toml, it changed neither the switches nor the processor time beyond the noise.
- **uvloop** was not tried. It could save part of the 0.1 cores above, for one more compiled dependency on every station.
