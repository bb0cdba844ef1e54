# 4722. Two half-turned vehicles stood for good

**How it showed.** At 7b1f0314, seed 3 of `tests/sim/test_mute_vehicles_at_a_belt.py` never drained. Two carriers stood on neighbouring cells from about 210 s to the end, each 39° into a turn. Later changes of timing hid it again, but the pilot's rule is that of 0.5.0.

**Cause.** A vehicle that can't turn shuffles ahead and back, once each, and then backs up by a cell. Both had ended their shuffles 4 cm back, and so as close as before. A vehicle that faces a corner has no cell behind it, so neither tried anything more.

**Fix.** Such a vehicle goes on shuffling, after random waits. With that change alone, the seed drains.

**Test.** `test_a_vehicle_that_is_stuck_half_way_through_its_turn_goes_on_shuffling`. Two pilots alone did not lock in 160 runs, so the story holds one vehicle still.

**Cost.** A vehicle that nothing can free gets an order every few seconds.
