# 4104: vehicles of 0.8 m locked each other for good

**Found by** the tester of the floor.

**How it showed.** A data sheet with bodies of 0.8 m was accepted, and two such neighbours then stood for good.

**Cause.** Neither had room to turn beside the other, and on a grid a vehicle had no other move.

**Fix.** A vehicle that has no room to turn backs up by a cell. That came with [4101](4101-a-dead-vehicle-between-cells-traps-the-next.md), which also has what failed.

**Test.** `test_neighbours_that_are_too_large_to_turn_beside_each_other_get_away`.

**Cost.** It was not measured by itself. [4360](../4360-turns-and-creeps-for-any-body.md#what-it-costs) has that of the new turns together.
