# 4032: neighbours that turn at once touch

**Found by** the tester of the floor, with vehicles that do only what the manual assumes.

**How it showed.** With the default data sheet and no fault, six of six pairs of neighbours overlapped by 11 to 14 mm after a `skerry resume`.

**Cause.** Two circles of 0.495 m and two errors of 2 cm don't fit in a metre. A vehicle checks its circle only as it begins a turn, and the pilot ordered whole turns on such a grid. The test bed's vehicle also waited for a neighbour's turn, which no scanner can see, and so hid that.

**Fix.** The test bed's vehicle no longer waits. `robot/pilot/turns.py` cuts every turn into parts, none of which takes the body through the margin of a neighbour's circle. [Entry 4360](../4360-turns-and-creeps-for-any-body.md) has the argument, what would not work, and the cost.

Two such vehicles can now stop with a corner in each other's circle. They then shuffle by up to 5 cm, which is enough, since neither has passed the margin.

**Tests.** `test_neighbours_that_turn_at_once_never_touch_and_both_get_away`, and `test_it_does_not_wait_for_a_neighbours_turn_which_no_scanner_can_see`.
