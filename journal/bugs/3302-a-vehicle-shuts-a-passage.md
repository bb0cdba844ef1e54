# 3302: a vehicle with a scanner shuts others in a two-way passage

**How it showed.** With 16 robots and a corridor of 22 m, navigators and pilots alone had a stand of 70 s on a good radio.

**Cause.** A vehicle drove onto the corridor's mouth on its green, while others were late coming out. It then faced the first of them, and their navigators took about 15 s to decide who gives way.

**Fix.** A vehicle leaves a cell to one whose beacon shows that it has the cell beyond, and wants this one next.

**Test.** `test_a_vehicle_leaves_a_cell_to_one_that_it_would_meet_head_on_just_beyond_it` in `tests/pilot/test_pilot.py`.
