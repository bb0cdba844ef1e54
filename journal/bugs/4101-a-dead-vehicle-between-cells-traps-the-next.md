# 4101: a vehicle that dies between two cells traps the next one

**Found by** the tester of the floor, who cut a vehicle's power as it drove.

**How it showed.** The follower was told to close up by 10 cm, could not, and was never told anything again.

**Cause.** On a tight grid the pilot ordered whole turns, which are not safe against a vehicle that backs into the circle. So a vehicle that was over 0.755 m past a middle was not allowed to back up, on the ground that it can always reach the next middle. That holds only if the other stands on a middle. The test bed's crashed vehicles always did, since they drove out their base.

**Fix.** Turns are now in parts everywhere, so a vehicle may always back up, and that special case is gone. One that can't close up backs up after about 6 s. At half of the test bed's crashes, the vehicle stops where it is.

A vehicle that has no room to turn now backs up by a cell as well, also on a grid. That frees one that stands beside a corner which was left out in mid-turn, and **closes 4104**, in which two vehicles of 0.8 m kept each other from turning for good.

**Tests.** `test_a_vehicle_gets_back_onto_a_cell_from_behind_one_that_died_between_two`, `test_a_vehicle_that_a_dead_ones_corner_keeps_from_turning_backs_up_by_a_cell`, and `test_neighbours_that_are_too_large_to_turn_beside_each_other_get_away`.

**What failed.** At first a vehicle shuffled backwards and then forwards. Backing up was then a further change of direction, which needs a free circle (bug 2770), so the two of 0.8 m stayed locked.
