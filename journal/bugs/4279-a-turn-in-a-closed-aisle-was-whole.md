# 4279. The turns that led a vehicle out of a closed aisle were ordered whole

The tester of vehicles saw it in the orders, beside [4274](4274-a-paused-vehicle-drove-out-of-a-closed-aisle.md). No contact was shown, but a whole turn can touch a neighbour that turns at the same time.

**Cause.** The rule is that every turn is made in parts. The traffic pilot knows only the open floor, so the driver led such a vehicle out with a plain order, at a crawl. Two more things broke the same rule.

- The traffic pilot was told that the vehicle stood on the nearest open cell, and began an order there. That order waited until the vehicle had arrived, and its turn then started from a heading that the vehicle no longer had.
- A neighbour on the open floor cut its own turn only for the cells that are free.

**Fix.** `way_out.py` leads the vehicle out one step at a time, through a `Relay` of its own. So the rules for parts, for ignored turns and for a person's push hold there too. Its parts are 1.3° each, which is safe wherever the neighbours stand, and it rests after each 9°. Meanwhile the traffic pilot is told that the vehicle is held. A turn on the open floor now allows for a neighbour on any cell, since a closed aisle looks like a wall.

Letting the traffic pilot drive the aisle was considered. Its lanes, its grants and its navigator all rest on the open floor.

**Tests.** Five in `tests/vehicles/test_turns_and_tolerances.py` and `test_lifts_and_doors_with_pilots.py` have a closed aisle or track, and so has `test_a_turn_allows_for_a_neighbour_in_a_closed_aisle`.

**Cost.** A corner in a closed aisle takes about 70 messages, and half a minute. A turn beside a wall may have a part more.
