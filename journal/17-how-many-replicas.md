# 17. Six replicas, of which four commit

[Entry 15](15-furlough.md) proves that three replicas can't both work with one silent and restart without it. The rule behind that: if a commit takes W of N and a
recovery reads R, they share W + R - N, which must exceed the number of disks that went back. For two such disks and one dead station, the
least is five with W = R = 4. Six with W = 4 and R = 5 also commits with two away.

## Five was built first
It is the commit "Keep ledgers on five replicas, in views that a restart, a retirement or a new placement changes". It met every target, and we had expected to keep it, counting on
prompt replacement to make a second death harmless. Then we measured all three sizes with the same code, on twelve stations in `tests/induct/hall.py`.

| replicas | wire messages a parcel, beyond idling | disk commits a parcel | living stations that refuse: one dead, all restart | two dead, 1 to 4 places apart | and then all restart |
| --- | --- | --- | --- | --- | --- |
| 3 | 10 | 12 | 2 | 1, 0, 0, 0 | 2, 3, 4, 4 |
| 5 | 34 | 20 | 0 | **3, 2, 1, 0** | 3, 2, 1, 0 |
| **6** | 44 | 24 | 0 | **0, 0, 0, 0** | 4, 3, 2, 1 |

With two stations away, five replicas are *worse than the old three*, and replacement can't help, because replacing one takes a quorum. Six carry on, and replace both:
four replicas may form a generation if three of them have kept running, as their disks are certainly not old. Six cost a fifth more commits. We took six. A site with five hosts gets five.

## Fewer hosts than replicas
With three or four hosts we could have kept six replicas and doubled up. But then one lost host takes two votes and two disks. So a ledger has one replica
for each host, and a silent mirror is replaced only from a host that the ledger doesn't use. With one or two hosts nothing survives a host anyway, and stations count instead.

The old ring took "the next station on another host", so that where stations are numbered host by host, the first of each host mirrored all those of the host before. The ring now interleaves the hosts.
With 40 stations on six uneven hosts, most hold 5 or 6 ledgers and two hold 11.

## What it costs at full size
Real processes on 8 cores, at peak load, by `python -m benchmarks.dead_station`. About 300 requests each, so the differences of a millisecond are within the noise.

| code | request to 201: p50, p90, p99 | the 40 induct stations |
| --- | --- | --- |
| three replicas, at 1aefbd7 | 11.5, 16.3, 22.2 ms | 0.94 cores |
| three replicas, just before this work landed | 8.8, 13.8, 19.8 ms | |
| five | 8.7, 14.8, 20.7 ms | 0.49, 0.47 |
| six | 9.9, 17.7, 23.3 ms | 0.47 |

The fall in cores is the new gossip's, not ours. With five replicas, a profile gave wire messages and the station's turn, which holds all of the ledger's work, 29% of a station's time. The commonest message is
the probe of a read. It goes to two mirrors, as before, and they now answer it without a turn.

The busiest station died for good, the other 39 restarted at once five seconds later, and it was retired ten seconds after that:

| replicas | longest wait at a living station, 1 s of it down | parcels that had left its belt; still on their way; lost | from the request to retire until all ledgers were fully protected |
| --- | --- | --- | --- |
| five | 3.9 s | 28; 22; 0 | 2.2 s |
| six | 4.0 s | 27; 24; 0 | 2.3 s |

Belt wait does not notice. On peak.toml in `sim`, seeds 801 to 803, p99 was 9.1, 13.1 and 15.9 s before and 8.9, 14.8 and 15.4 s with five replicas.
chaos.toml broke no promise, and saved 99.6% as real processes with six replicas (seed 803), and in `sim` (804); with five, 99.6 and 99.5% in `sim` (801, 802).

**What got worse:** a wire that parts three hosts from three now stops every station, where two of three replicas kept some going. On six machines such a split cost 88 refusals, against 27 before.
