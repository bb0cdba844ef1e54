# Several machines, none of them special

**The problem.** The fleet has no centre, but a test world naturally does: one physics, one client, one
history. Losing that machine would end the run, and so test nothing.

**The physics.** One owner with a standby needs an election, and stops one side of every partition. Splitting
the floor into regions needs robots' processes to move. I chose a full copy on every machine, each deciding only
for its own nodes, with the decisions in one append-only stream for each life of each machine. Streams can't
conflict, so a lost datagram, a healed partition and an empty disk are all mended by "send me the bytes after
N". The price is that every keeper works out all the links: 0.09 cores each at 600 robots, 0.21 at 3,600.

**The load and the faults** follow from the seed, so any machine can take over another's. Without that, losing
a machine would also take away a quarter of the load, just when the figures are interesting.

**The history.** Nobody can tell a dead machine from one that is cut off, so nobody records a guess. A machine
that comes back says what happened to it; for one that doesn't, gathering does. Views are too many to copy, so
those that a disk took with it are marked `unwitnessed`. Stripping those nodes from the groups would have been
easier, and would have hidden how much went unjudged.

A pause excuses nodes from their promises, so it must not be recorded falsely. At first a gap in the keeper's own
loop was enough, but a keeper can also wait for a disk. Now the mast must have stood still too.

## Measured
8-core VMs joined by tunnels with a 1,500-byte MTU; their speeds can differ by a factor of two. Seed 1, commit
c93db7a, one run each, `skerry run SCENARIO --machines ... --place N`. No promise was broken in any.

| scenario | machines | belt wait p99 (dock bound) | allocation p99 | cores | lag p99 | clocks agree to |
| --- | --- | --- | --- | --- | --- | --- |
| peak | 1 | 16.5 s (11.1) | 0.57 s | 5.4 | 0.67 ms | |
| peak | 4 | 13.8 s (11.1) | 0.51 s | 6.0 | 0.56 ms | 1.95 ms |
| six-halls | 16 | 9.0 s (7.3) | 0.69 s | 76 | 5.0 ms | 1.89 ms |

Four machines are not really better than one: a p99 of 979 parcels is the tenth worst, and an earlier run on
four gave 11.9 s. For six-halls the kernels' own counters (`/proc/stat`, tunnels and all) said 85 cores. In
an earlier run of it, gathering 800 MB of history, judging it and reporting took under half a minute.

The worst lag is about 1 s. On one machine that is in the first seconds, when all nodes start at once. On several
it also happens in mid-run, to two machines at a time and near 128, 256, 512 or 1,024 ms. That looks like the
tunnels' retransmissions, but I did not confirm it.

### Machines that fail at peak
peak.toml on four machines. One lost power from 121 to 155 s, one was paused from 192 to 211 s, one was replaced
with an empty disk from 242 to 305 s, and the network was cut two against two from 384 to 474 s.

![Belt wait through the four faults](52-machine-faults.svg)

Of 1,578 tasks, 1,435 were acknowledged, and all of those were delivered, once. No promise was broken; 38,888
node-seconds of views could not be judged. The other 143 got only 503s or no answer for 30 s: their station was
on the lost machine, or was cut off from both its mirrors. Parcels waited up to about a minute. In the partition
deliveries nearly stop, since half the docks are then out of a robot's reach and each side's mesh is half as dense.

**The first attempt at this run failed, and the fault was mine.** The replaced machine's stations never caught
up, and a quarter of the load was refused from then on. It had been given newer code, with another wire format,
and joined all the same. Now the code's digest is part of the key between machines, so such a machine is not
heard, and says why. The run above is the same faults, each about 10 s earlier, with one version throughout.
