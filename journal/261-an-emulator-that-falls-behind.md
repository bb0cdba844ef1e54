# 261. Why season.toml broke promises 3 and 4

## The problem
The one whole run broke them over a thousand times, first at 11 to 17 s, while it used 12 of 32 cores. Its allocation p99 after the warm-up was 0.81 s, so nearly all of that must have come in the first 240 s.
Its history was not kept, so the cause below is inferred from runs that fail in the same way.

## The cause
Robots leave their starting places together, and the radio carries 34,000 to 46,000 frames a second from second 10 to 20, against 17,000 later. Shared air runs in one process.
In three cuts of 45 s at 9d1eaa76, on 32 quiet cores, that process then took 70, 75 and 90% of a core. Those broke nothing, but the whole run's host was short of processors.

So we gave that process only half a core, with seed 13312 and [slowed clocks](262-six-halls-on-one-machine.md). Its socket filled, and frames came too late to be believed. Nodes then asked each other for summaries, which kept it full.

| season's first 30 s, with half a core for that process | frames carried a second | promises 3 and 4 broken |
| --- | --- | --- |
| 9d1eaa76 | 18,000 to 23,000 | 123 and 160 times, from second 10 to the end |
| frames are copied straight into datagrams | 21,000 to 28,000 | 117 and 162 times |
| and a backlog of 0.1 s is thrown away | 25,000 to 39,000 | never |

Each row is one run on a busy machine, and the last two also have that day's changes to the auction. The frames that are thrown away count as a minute late, so the report still says that the emulator fell behind.

## Wrong guesses
- **That a cheaper emulator would be enough.** It only moves the point of collapse.
- **The ledgers' start, or the shared read of drains.** From second 5 on, no save took over 0.04 s in those cuts.
- **Syncs that stall.** In samples five seconds apart, at most two robots waited for the disk at 9d1eaa76.

## What is left
One run of 225 s in real time, with seed 13322, had other work on three quarters of its 24 cores. Its robots got 4 cores where the start needs 7. It broke promise 3 54 times and promise 4 four times, all from second 5 to 25, and then recovered by itself.
From second 120 on, allocation p99 was 0.38 s, on 7.5 cores. The whole scenario has not been run since these changes.
