# 2500: vehicles with scanners jam where tracks overlap

**Open.**

**How it showed.** On 26 of the fuzzer's LIF layouts, navigators and pilots alone had a stand of over 60 s on 16 with a good radio, and one of over 150 s on 4. With no radio, 11 of 21 had one of over 150 s. None had a contact.

**Cause.** Where tracks overlap, a vehicle that waits on a cell's middle can stand in another's field. Beacons keep a second vehicle out of such a place. Without them a queue drives in, and has to back out from its tail at 0.12 m/s.
Creeps of 5 to 12 s at oblique junctions also make the navigator take a slow trip for a jam, and leave it.

**What has been done.** Pilots now compare their paths, one grant covers a whole junction, and with no radio they back further out ([2880](../2880-where-vehicles-wait-on-tracks.md)). That ended the deadlocks on racetrack.lif, but most of the fuzzer's layouts still have a stand of a minute under a load that never ends.
In those that were traced, a stream kept a vehicle out of a merge, vehicles drove against a lane at a crawl to leave a jam, or a navigator changed its route faster than its vehicle could turn. With no radio, two closed-up queues at a sharp merge can still block each other for good (the floor of seed 37100023), and four vehicles get round a hairpin within 20 minutes in only two runs of six.

[Entry 3300](../3300-waits-for-good-on-tracks.md) then ended the waits for good with a working radio. A third to a half of those layouts still have a stand of a minute under such a load.
With no radio, a quarter of them or more are stuck after 400 s, as before. Queues that meet on crossing curves can't back round the bends (seed 37340003). One jam can't be undone by backing up: a dead end of 1 m and a loop join one junction, and a vehicle at the end of each bars a third that has turned between them.
On a crowded layout, a carrier can also miss the green of its chute's dead end again and again, since it comes back later than it means to (seed 37330030).

**Tests.** Seed 37278044 in `tests/pilot/test_open_scanner_seeds.py`, and the hairpin with no radio in `tests/pilot/test_pilot.py`.

**What might fix it.** Lights for each such place, as two-way passages have, would need no radio. Forks and sharp bends could have owners too, as merges have.
