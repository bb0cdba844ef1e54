# 2772: a meeting over one poor link can take over 2 s

**How it showed.** At 849309a9, fuzz seed 37500043 broke promise 3. An induct station came into the range of one robot for 2.8 s, and never learned of that robot's claim. The seed passes since the navigator changed, but only because the timing has moved.

**Cause.** Scanners and pilots play no part in it, but their seeds draw a radio that loses 55% of all frames at the edge of its range. The plain seeds lose at most 30%.
The checker counts such a link as joining a group. In those 2.8 s the robot heard 1 of the station's 12 frames, and the station heard 6 of the robot's 17.

**Test.** `tests/sim/test_agreement_over_a_poor_link.py` has one robot at the edge of a station's range. Promise 3 broke in 2 of 80 seeds at a loss of 55%, and in none of 80 at the usual 30%.

A trace showed that the time went before any question. The station had started alone, so it believed nothing until its greeting was echoed. That takes two crossings of the link, and each side tried only four times a second.

**Fix.** A node with few neighbours hurries its beacons for 0.3 s when it meets a node that waits for an echo, or hears one while it waits itself. It does so at most once in 10 s, and not in its first second, when a whole fleet may be greeting.

The test's promise then broke in none of 500 seeds, against 4 of 100, and the longest disagreement was 1.64 s. Hurrying only on the side that waits left 2 of 400. A link that carries no frame for 2 s still breaks the promise, and nothing can prevent that.

**Cost.** A replayed greeting can make such a node send about one more frame a second.
