# 2500: vehicles with scanners jam where tracks overlap

**Open.**

**How it showed.** On 26 of the fuzzer's LIF layouts, navigators and pilots alone had a stand of over 60 s on 16 with a good radio, and one of over 150 s on 4. With no radio, 11 of 21 had one of over 150 s. None had a contact.

**Cause.** Where tracks overlap, a vehicle that waits on a cell's middle can stand in another's field. Beacons keep a second vehicle out of such a place. Without them a queue drives in, and has to back out from its tail at 0.12 m/s.
Creeps of 5 to 12 s at oblique junctions also make the navigator take a slow trip for a jam, and leave it.

**Test.** `test_a_queue_gets_round_a_hairpin_with_no_radio` in `tests/pilot/test_pilot.py`.

**What might fix it.** Lights for each such place, as two-way passages have, would need no radio. A grant that covers the whole place, and not one cell, would lift the long creeps.
