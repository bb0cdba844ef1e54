# 4033: vehicles that are smaller than `body_m` collide at a crossing

**Found by** the tester of the floor, with vehicles of 0.6 by 0.5 m and no radio.

**How it showed.** They met at about 0.5 m/s, and overlapped by 5 to 9 cm.

**Cause.** The creep lay where a full square's nose passes through the margin of a full square's field. A smaller body had ended its creep before the other could see it. The same mistake was in the limit before a bend, in the paths from which a turning body is seen, and in how far a corner swings out. All of the test bed's bodies filled their square.

**Fix.** Each of those rules now holds for every rectangle whose sides lie between `least_body_m` and `body_m`. A data sheet that doesn't state the least takes half of `body_m`, and a factsheet that shows less gets no work. The test bed draws each body's length and width from that range, and the checker judges those rectangles.

**Test.** `test_smaller_bodies_touch_at_a_creep_for_full_squares_and_not_at_their_own`. Half of the random walks and of the fuzzer's fleets have such bodies.

**Cost.** A creep is 53 cm where it was 18, unless the site states a least size. [Entry 4360](../4360-turns-and-creeps-for-any-body.md) has the figures, and says why some least size is needed.
