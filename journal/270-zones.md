# 270. Zones, and what spreading a ledger costs

**The problem.** A ledger's mirrors were the next five stations by number, and stations with neighbouring numbers stand on one power feed.
On 18 real processes, killing three neighbours stopped the three before them, and `retire` was refused.

## The placement

| option | verdict |
| --- | --- |
| The first station of each zone after the owner. | Not built. With zones of neighbours, each zone's first station would hold all 40 ledgers. |
| Interleave the ring by zone, and take the next five with at most two a zone. | Not built. Zones of 7, 7, 6, 7, 7 and 6 give some ledgers two in one zone, and those can't restart without it. |
| Always the zone with the fewest replicas. | Not built. A zone of one station would hold every ledger. |
| Interleave, prefer an unused zone among the next twelve, and go further only to stay within two a zone. | Taken. Each of 40 ledgers has one replica in each of six zones, and no station holds over ten. |

With two zones, three and three is the worst placement: either zone's loss stops everything. So a ledger fills up from its own zone, whose loss stops its belt anyway.
On up to six hosts each has a replica, so zones change nothing there, not even the ring.

Running stations, of 40, that save nothing (`benchmarks/zones.py`, virtual time, one run each). Every count was the same 30 s later, since a ledger without a quorum can't replace a mirror.

| outage | no zones | 2 | 3 | 6 |
| --- | --- | --- | --- | --- |
| three neighbours off | 3 | 1 | 0 | 0 |
| three of five off | 1 | 0 | 0 | 0 |
| three off, seven apart | 0 | 0 | 0 | 2 |
| 7 neighbours off; 14 | 3 | 1 | 0 | 0 |
| 7 neighbours cut off | 6 | 4 | 7 | 7 |
| the wire splits in halves | 6 | 0 | 17 | 40 |
| odd split from even | 40 | 40 | 38 | 20 |
| a power cut, and two neighbours stay off | 4 | 3 | 2 | 0 |
| a power cut, and 7 neighbours stay off | 4 | 8 | 12 | 0 |

No placement wins everywhere. Six zones are best for every loss of power within a zone, and stop the whole site when the wire splits in halves. Two replicas in each of three zones
halve that, but five of six are needed after a power cut. Only the operator knows what fails together, so the zones' names make the choice, and there is no switch.

On 18 real processes, each taking and cancelling a task a second, on two busy cores: zones were applied to the running site, and no submission failed; the slowest took 2.8 s.
One of six zones was then killed. No other station stopped, and its three were retired with no flag. All 1,170 acknowledged tasks read back right.

## What had relied on the ring

A plan does not keep earlier zones, so whatever asks where a ledger *was* can't work that out any more.

- New zones count as new hosts (`hosts_since`), so an empty disk is no witness of a generation from before them.
- The order of choice must not let a retirement take a ledger off a planned station. A test holds that on random sites.
- A ledger that nobody knows of may be on any six stations. So on a site that has had zones, it blocks a retirement once three are silent.
- Likewise a new disk says `lost` once any five are written off. That also strikes a station that is really new, at the cost of one `accept-loss`.
- Marking the stations as regrouped would have covered both, but makes the first start of a site that got its zones after `init` wait for every station.
- A carrier that goes to ask about its task tried the next stations by number. Reading found that, and not the fuzzer, whose sites are too small to show it.
