# 4611. A nearly flat robot gave up its place at a charger

**Found** by the developer who sped robots up, when changes of timing twice moved the course of `test_they_charge_with_their_parcels_aboard_if_the_wait_is_longer_than_a_battery_lasts[solid]`. At 7954f76a, 2 of 24 other seeds of that story come within 5% of a flat battery.

**How it showed.** Five solid robots shared one charger. A carrier waited beside it three times, left each time a few seconds before it was free, found another robot on it when it came back, and ran flat.

**Cause.** A solid robot waited beside a taken charger for 6 to 12 s, in case it stood in the only way out, and the rule for jams sent it away as soon. A turn on the charger took about 15 s, and nothing keeps a turn for a robot that has left.

**Fix.** A robot that has begun to use its battery's allowance stays 25 s longer, if the charger has at least three ways out, and its wait is no jam (`errands.py`).

**Cost.** Such a robot stands beside the charger for longer. Chargers in dead ends are as before, and solid robots still keep no order there.
