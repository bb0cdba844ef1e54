# 4271. A turn to a station's heading was ordered whole, and hit a neighbour

The tester of vehicles found it, with `heading_deg = 90` on the default grid and no fault. The lifter's corner overlapped a turning neighbour by 8 mm.

The driver wrote the turns for belts, chutes and chargers itself, past the parts of `robot/pilot/turns.py`. It now only reports `must_face_rad`, and the pilot makes that turn like any other. That replaces the two special cases for chutes and chargers. Refusing such headings would have ruled them out on every grid of 1 m.

The test is `test_a_turn_to_a_stations_heading_is_made_in_parts`. Such a turn now begins after the usual rest, and takes as long as any other corner.
