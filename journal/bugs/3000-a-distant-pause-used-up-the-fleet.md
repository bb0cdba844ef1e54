# 3000: the pause of a distant place used up the fleet

**How it showed.** A place 50 m from the belts was paused for two minutes, with no fault. Robots knew of the pause, were loaded, drove out of radio range and stood at the place. Nobody was left to bring them the resume, so they stood for good and their parcels ended `carrier_lost`.

**Cause.** Only the vehicle heeded a paused place, by stopping at it. The end of a pause travels by radio alone.

**Fix.** It has three parts.

- A belt withholds the parcels to whose chutes a paused place bars the way (`fleet_orders/barred_ways.py`), so robots stay free for the others.
- A robot whose way is barred stands for 15 s and then waits near a belt (`robot/resume_wait.py`). Withholding alone would not do, since a small fleet may be fully loaded when the pause comes.
- After any pause, a carrier's lease lasts for `standstill_max_s` unless a station sights it. This also covers a robot that misses the resume of the whole fleet.

**What was not built.** A trip from the place to a belt and back would not help a vehicle that finds its own way. It stops only once it is inside, and there it may not move.

**Test.** `tests/sim/test_distant_pauses.py`. Eleven of its cases failed before.

**Cost.** A carrier that dies during a pause, or after it and before its next sighting, is given up 30 minutes after the resume instead of about five. With no pause nothing changes.

**Still open (3020).** A robot that is inside the place, or can reach no belt, hears the resume only from a passer-by. So does a vehicle that finds another way into the place than the shortest that was guessed.
If no robot is left to pass, a person has to bring one into range.
