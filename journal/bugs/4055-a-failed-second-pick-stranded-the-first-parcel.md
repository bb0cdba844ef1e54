# 4055. A failed second pick stranded the first parcel

The tester of transfers found it. A robot with one parcel aboard gave up the pick of another, and then never delivered the first.

Any lift that was given up barred all lifts. A pick now bars only picks. A pick that fails also counts against the robot only once three different parcels have failed in a row.

The tests are `test_a_second_pick_that_is_given_up_leaves_the_first_parcel_deliverable` and `test_only_failed_picks_of_several_parcels_put_a_robot_out_of_service`.
