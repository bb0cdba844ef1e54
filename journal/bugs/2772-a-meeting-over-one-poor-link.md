# 2772: a meeting over one poor link can take over 2 s

**Open.**

**How it showed.** At 849309a9, fuzz seed 37500043 broke promise 3. An induct station came into the range of one robot for 2.8 s, and never learned of that robot's claim. The seed passes since the navigator changed, but only because the timing has moved.

**Cause.** Scanners and pilots play no part in it, but their seeds draw a radio that loses 55% of all frames at the edge of its range. The plain seeds lose at most 30%.
The checker counts such a link as joining a group. In those 2.8 s the robot heard 1 of the station's 12 frames, and the station heard 6 of the robot's 17.

**Test.** `tests/sim/test_agreement_over_a_poor_link.py` has one robot at the edge of a station's range. Promise 3 broke in 2 of 80 seeds at a loss of 55%, and in none of 80 at the usual 30%.

**What might fix it.** A node that knows that it is behind could ask more often while the air is idle. That was not tried.
