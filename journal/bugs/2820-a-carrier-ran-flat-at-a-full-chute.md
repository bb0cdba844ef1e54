# 2820: a carrier ran flat at a full chute

**How it showed.** A test of blocked tours had a floor on which only an empty vehicle can reach a charger. Its robot waited at a full chute until its battery was empty. A robot with one position did the same.

**Cause.** A carrier that is told to wait charges with its parcel aboard. Where the floor forbids that, nothing took its place, though a silent chute already had such a rule.

**Fix.** There, a robot that is told to wait with under 3% to spare uses the reject lane (`spare_charge.cannot_wait`). With several parcels, the charge for the rest of its tour does not count as spare.

**Test.** `test_a_robot_whose_parcels_are_all_blocked_does_not_run_flat` in `tests/sim/test_tours.py`.

**Cost.** That parcel ends undeliverable, as it would have on a flat robot.
