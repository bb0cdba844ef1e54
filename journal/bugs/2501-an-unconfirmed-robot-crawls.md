# 2501: a robot with a scanner crawls until a station has confirmed its plan

**Open.**

**How it showed.** In fuzz seed 37400236 a robot began out of every station's range. It drove at 0.12 m/s for over two minutes, and at a corner stayed within 3 m of one spot for 69 s, against promise 7.
On racetrack.toml a lone robot crawled for 87 s. Induct stations that can't confirm their own plan, as behind a cut wire, have the same effect.

**Cause.** A robot can't tell an old disk from its latest, and a later plan may have reversed a lane. So only the speed against a lane is safe until [an induct station has confirmed its plan](../2240-grants-at-crossings.md#the-robot). That answer travels by wire and by one hop of radio, and robots don't relay it.

A carrier's lease now allows for such a crawl ([bug 3301](3301-a-crawling-carrier-is-given-up.md)), so it seldom costs a parcel.

**What is mended.** In the demo, robot-24 starts 18 m from a chute's radio, and crawled away from it towards a belt for up to 90 s. The demo kept promise 7 only if a link at the very edge of its range carried a question. Now a robot that is to fetch a parcel first drives to the nearest station that has a radio. It gives that up once it is within the station's reach, so a silent station costs one detour. In `tests/sim/test_starting_out_of_reach.py`, the first pickup came after 171 s, and now comes after about 80 s. A carrier keeps to its way, and the crawl up to the nearest station remains.

**Test.** Seed 37400236 in `tests/pilot/test_open_scanner_seeds.py`.

**What might fix it.** Robots could relay the question and its answer, which needs a route to a station, since the answer must be newer than the robot's start. That would help a large fleet, but not a lone robot.
A disk that shows that it is no copy could vouch for its plan after a restart, but not at a first start, as in this seed, nor after the robot was marked as switched off. A neighbour can't vouch for the plan: it may not yet have answered a roll call that this robot answered before its restart.
Creeping at junctions alone is no fix, since it leaves a vehicle free to meet another head on at full speed.
