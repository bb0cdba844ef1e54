# 1612. All cells of a ring came to touch

The tester of traffic found that one edge that skips a node made every cell of a one-way ring touch every other, so that a robot with an earlier plan did not start. The attempted fix of [1471](1471-a-circular-wait-at-crossings.md) took the ring for a circular wait, and each pair that it added made another.

That fix was undone before any release. `test_an_edge_that_skips_a_node_of_a_ring_makes_only_cells_near_it_touch` in `tests/traffic/test_deadlocks.py` guards against a search that spreads round a ring.
