# 2880: a vehicle backs into the corner of one that turns

**How it showed.** In 1 of 90 runs of `tests/pilot/wandering.py` on tracks, a vehicle that backed up at 0.07 m/s touched one that was turning behind it. Both had a response of 0.2 s and no error of position, and turned in no time.

**Cause.** A vehicle checks its circle as each part of a turn begins. The other was 2 mm outside it at the last check, and needed 15 mm to stop. The parts followed each other faster than it could respond, so their small size did not help.

**Fix.** The margin of the circle ([bug 2770](2770-a-drift-into-a-half-turned-neighbour.md)) no longer depends on the error of position, and a vehicle reverses only so fast that it stops within that margin. For the default vehicle that is 0.11 m/s, where it was 0.12.

**Test.** `tests/pilot/test_a_reverse_into_a_turn.py` starts the turn at every moment of the reverse.
