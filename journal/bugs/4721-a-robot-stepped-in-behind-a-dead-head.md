# 4721. A robot that was passing a dead one stepped into the line behind it

**How it showed.** `test_a_robot_that_comes_back_joins_no_line_behind_a_silent_one_whose_intent_lasts` failed once a robot came back while the nearer berth was taken.

**Cause.** The radio tells a robot that one in the line is silent, but not where. Beside a taken berth it stepped into the line's second place, although the dead robot stood in plain sight at the head.

**Fix.** It stays beside the berth if it sees a robot at the head. That costs a wait beside the line if this one is alive.
