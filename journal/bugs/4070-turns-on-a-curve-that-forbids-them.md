# 4070. Traffic control ordered turns on a curve that forbids them

The tester of connectors found it. Under traffic control a vehicle was told to turn on the spot inside a curve with `rotationAllowed: false`, and got none of the layout's curves.

The pilot's limits are proven for straight steps between cells, and for turns on the spot between those. Sending the curve would put the vehicle where those limits don't expect it. So such a layout is now refused, with the edges and the remedy: by `plan apply`, and by the driver if an earlier release signed the plan. The same goes for an edge with an `orientation`, which only the driver refused before. `floors/scanner_tracks.py` has both rules.

The tests are `test_traffic_control_orders_no_turn_on_a_curve_that_forbids_it`, and one in `tests/vehicles/test_traffic_by_default.py`. The cost is that such a site has to edit its layout. Vehicles with scanners still get no curve, which docs/lif.md now says.

**Still open.** On a straight edge that forbids rotation, a vehicle with a scanner is still told to turn round, or to line up after a stop. In place of the half turn it could back to the edge's start, but only at 0.3 m/s or less, which would lengthen the jams on two-way tracks. That was not tried. The test is `test_a_vehicle_that_faces_away_on_an_edge_that_forbids_rotation_turns_only_on_a_node`, which is marked as a known issue.
