# 1611. A ring with sidings took over a minute to read

The tester of traffic found that a one-way ring with 100 sidings took 70 s to read, which stalled robots and stations. The attempted fix of [1471](1471-a-circular-wait-at-crossings.md) followed the whole ring from each of its forks.

That fix was undone before any release. `test_an_edge_that_skips_a_node_of_a_ring_makes_only_cells_near_it_touch` in `tests/traffic/test_deadlocks.py` guards against a search that spreads round a ring.
