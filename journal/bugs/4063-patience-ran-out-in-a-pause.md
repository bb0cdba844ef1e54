# 4063. A robot's patience ran out during a pause

The tester of transfers found it. A silent chute was mended during a pause, and after the resume the robot put its parcel into the reject lane there.

The robot counted the chute's silence through the pause. Once its patience was over it stopped greeting, so it never heard that the chute was back. A halted robot now goes on greeting, gives nothing up, and counts no silence.

The test is `test_a_robots_patience_with_a_silent_chute_does_not_run_out_in_a_pause`.
