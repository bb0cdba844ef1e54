# 40. The shell round a node: two loops, one thread, and what they cost

**Problem.** 600 robots may use about 0.7% of a core and 6 MB each, logic included. An induct station must also
serve HTTP, and its logic is not thread-safe.

## The loop

`python -m benchmarks.node_shell`: a node that does nothing, fed Poisson frames. Percent of a core, in three
runs on a machine that others were using (load averages of about 12, 17 and 300 on 32 cores).

| frames a second | `poll`, 10 ms gap | `poll`, a wake for each frame | asyncio, 10 ms gap |
| --- | --- | --- | --- |
| 20 | 0.31, 0.42, 0.56 | 0.24, 0.32, 0.33 | 0.62, 0.82, 0.99 |
| 200 | 0.70, 0.82, 0.99 | 1.03, 1.32, 0.98 | 1.64, 1.48, 1.15 |
| 1,000 | 1.07, 0.97, 0.88 | 2.97, 5.06, 2.57 | 1.43, 1.69, 1.08 |

- Robots and ejects get the bare `poll`, which at low rates costs half of what asyncio does.
- I expected the Python in the loop to matter. The cost follows the number of wakes, at roughly 0.1 ms each on
  this virtual machine. **The empty shell uses the whole 0.7% at 200 frames a second**, so the budget can only be
  met by sending fewer frames.
- The gap caps the cost in a storm, and loses at low rates, where it ends in a wake that finds nothing. Resting
  only once a second frame has come would save that wake and add one in a storm. I didn't build it.

## The induct station

Logic and uvicorn share a thread, so there are no locks. What arrives in one turn of the event loop is followed
by one step, so a burst shares its writes. The same command, with three stations on loopback (two runs, load
averages 17 and 300), gave these times from request to 201, the Python client included:

| | p50, ms | max, ms |
| --- | --- | --- |
| the first request | 7.9, 10.2 | |
| one at a time | 5.2, 6.0 | 11.8, 17.3 |
| 20 at once | 22.8, 22.7 | 32.3, 41.2 |

The aim was a few ms for a burst too, and this misses it. In py-spy, the stand-in belt's own sync for each parcel
took 36% of the samples, the ledger's shared one 7%, and the web framework with our routes 14%. So I kept
FastAPI. The OpenAPI document and two harmless requests are made before the first client is served.

If the logic raises, the process ends. Asyncio's habit of logging and carrying on would leave a half-changed
ledger answering clients.

## The disk

SQLite's `integrity_check` looks at structure, not values, so every row also has a CRC. One bad row sets the whole
file aside: the protocol is built for an empty disk, and not for one with a hole in it.

In a fleet forked from one parent SQLite costs a robot 1.1 MB (`Private_Dirty` 40 s into small.toml: 5.90 MB,
against 4.81 with a dictionary in its place). That is not its cache, which is capped at 256 kB. Its small
allocations land in holes of the parent's heap and unshare those pages: filling the holes before forking gave 5.26 MB.
