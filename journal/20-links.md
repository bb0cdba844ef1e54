# 20. Links that any shard can work out for itself

Every figure rests on the emulator, and it has to be cheap: the links of 640 radios (3,840 in six halls) change
ten times a second, and each emulator shard on each machine needs them. Sending the link table round would make
one machine special. So links are a pure function of the seed, the time, the robots' trips and the faults.

## Fades without state
FORMAT.md wants each link down for a share of the time, in outages of exponential length. The options, of which
only the last was built:

- **A state for each pair, stepped every tick.** Shards would have to see every tick and every pair from the
  start, so a machine that rejoins could not agree with the others.
- **A hash of (pair, time slot).** Stateless, but outages are then whole slots long, not exponential.
- **Hashing back in time to the pair's last change.** Exact, but about 27 hashes a link a tick on average, and
  far more for the unluckiest link, which is what a vectorised loop pays for.
- **One long tape, read by each pair from a place of its own.** The tape is a two-state Markov chain drawn from
  the seed, one entry a tick, up to 4 MB. A lookup is a multiplication and a gather. Two links are correlated only
  if their places are within an outage of each other, some dozens of entries in four million.

The tape runs on *fade time*, which stands still in a freeze, so a freeze needs no special case.

## Shelving
The cells that a straight line crosses, and its length in each, depend only on the offset between its ends. They
are worked out once for each of the 33 x 33 offsets in range. We had planned a cache by pair of cells, and did not
need one. The line is taken between the centres of the two radios' cells; the distance is between their true
positions. A robot between two cells therefore has the shadow of a spot at most half a cell away.

## Airtime
"Frames are lost while a node hears more than this" leaves two things open, and we took the harsher reading of
each. A frame takes up a receiver's air even if it is then lost, by chance or by the cap. So a steady stream 10%
above the cap is lost *entirely*, not by a tenth. And the window slides in steps of 5 ms, being 100 to 105 ms long.

## What it costs
`python benchmarks/world.py`, on a machine that was about half busy with other work:

| floor | radios | links | links a tick | groups a tick |
| --- | --- | --- | --- | --- |
| small | 36 | 71 | 0.15 ms | 0.04 ms |
| Hallbrook | 640 | 2,195 | 1.5 ms | 0.4 ms |
| six halls | 3,840 | 17,023 | 10.6 ms | 1.4 ms |

## How we know that it is right
`tests/world/test_links.py` holds range, shelving and loss against a slow walk along every line of a random floor,
at three cell sizes; and tests the share, mean, tail and independence of fades, the loss rate, and the delay's
distribution (Kolmogorov-Smirnov), all with fixed seeds.

`benchmarks/world.py` has since been deleted. Commit 13cb8e3 has it.
