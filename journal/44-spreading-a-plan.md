# 44. How a plan reaches 600 robots

Robots have no wire. A plan for Hallbrook is 56 kB, nearly all of it keys, which is 55 frames.

## Two designs
**At docks only** (commit "Make the site plan a signed, versioned record that every disk and handshake carries"). A robot that docks with an
old plan fetches the new one. It needs no timer and no radio, and it is enough for safety, since no parcel changes hands across plans.

It is not enough for a site. A robot that stands idle beside a station, or on a charger, never docks. It would not know of a new station,
and so never serve it; it would drive through a closed aisle; and after a change of the radio's key it would be deaf.

**By radio too** (commit "Spread plans by radio too, and let a robot cope with an eject station that its plan lacks"). Each radio broadcasts a
60-byte stamp every 5 s. A node that hears an older one broadcasts the whole plan, unless a neighbour just has.

`python benchmarks/plan_change.py scenarios/peak.toml`, on virtual time, with the new version given to every station at the end of the
warm-up. Belt wait is over the next 120 s, so its p99 rests on four parcels.

| seed | how it spreads | robots that had it within 150 s | p50 | p95 | belt wait p99 |
| --- | --- | --- | --- | --- | --- |
| 1 | no change | | | | 11.2 s |
| 1 | at docks only | 594 | 24 s | 111 s | 13.2 s |
| 1 | by radio too | 600, the last at 45 s | 4 s | 20 s | 13.1 s |
| 2 | no change | | | | 14.3 s |
| 2 | at docks only | 595 | 25 s | 105 s | 14.9 s |
| 2 | by radio too | 600, the last at 46 s | 5 s | 22 s | 14.9 s |

No promise was broken in any of them, and no task took over 0.25 s to save. (Seed 1 ran on an earlier auction than seed 2.)

Virtual time hides the processor's cost of building every node again. So we also applied three versions to 40 induct stations, 100 eject stations and
40 robots on Hallbrook's map, as real processes that all shared 8 cores. `apply` took 6 to 7 s, and the longest that any station refused work was 5.2, 5.3
and 6.0 s. Each node works out the floor's distances anew, and here they all queued for the same cores. That run also showed that a request which was
in flight got a 500 and left a traceback in the log. It now loses its connection, which tells a client to repeat it.

The last robots by radio include those that peak.toml has crashed for 30 s or paused. The benchmark does not change the radio's key. A version
that does (any removal of a robot or an induct station) also splits the mesh in two for as long as it takes to spread.

## What failed
- **A uniform delay before answering.** Of 40 neighbours that step five times a second, about 20 answered one latecomer before hearing
  another do so: 9.8 kB for a plan of 392 bytes. With late answers exponentially likelier, it is under ten times the plan.
- **One stamp at the start, then one every 5 s.** With 30% loss a plan crossed only 6 hops of a chain in 60 s. The gap now starts at 1 s, grows,
  and drops back while a node knows that it is behind. All ten hops take under 60 s. That is Trickle's rule, which we had left out as needless.
- **Adopting at once.** A robot in an aisle that the new plan closes would have no route out. It now keeps the old plan until it stands on a cell
  that the new one can reach, and is not lifting.
- **Dropping the dock's fallback once the radio worked.** The fuzzer's seed 1286 moved an eject station while the carrier was out of radio contact.
  The robot called the old address until it gave up. A real dock link has no addresses, but the UDP stand-in does, so there a robot that gets no answer
  shows its stamp to other stations.

We did not build differences between versions. They would be smaller, but need a fallback for a node that is further behind, which is this.

`benchmarks/plan_change.py` has since been deleted. Commit 13cb8e3 has it.
