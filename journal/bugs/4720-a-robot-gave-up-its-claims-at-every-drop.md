# 4720. A robot gave up its claims at every drop

**How it showed.** The developer who keeps the simulated tests found it. A lone vehicle with a scanner came to need about 15 s longer for seven parcels, so two tests of `tests/sim/test_scanners.py` missed their limit in some runs.

**Cause.** A robot stays at its chute until the receipt is stored, which takes milliseconds. It told its bidder that it was unavailable meanwhile, so the bidder withdrew every claim. That was hidden while it could bid again at once. Since a withdrawn parcel is left to its station for a while, the robot set off without a claim, and took the long way into the belt's line.

**Fix.** It stays available for the first second of that wait. Its job is the same, so it leaves no sooner.

**Tests.** `test_a_robot_keeps_its_claims_while_its_chute_stores_the_receipt`, and `test_so_is_it_a_moment_after_a_drop_whose_receipt_is_not_stored`. The lone robot's test has its drain of 200 s again. With nine draws of the vehicle's delays, its last drop comes at 352 to 377 s, against 356 to 399 s at 7954f76a.

**Cost.** These are means of nine seeds, for 30 robots on small.map at 2,200 parcels an hour. One seed's wait differs by up to 4.6 s either way, so neither change of the wait is certain. The withdrawal also made a robot choose its station afresh, which may have helped ghosts.

| robots | bids | withdrawals | wait on the belt |
| --- | --- | --- | --- |
| ghosts | 395, now 346 | 72, now 27 | 18.3 s, now 19.0 s |
| solid | 554, now 476 | 108, now 45 | 26.5 s, now 25.7 s |

**What was not tried.** The router knows nothing of the rows in which a vehicle with a scanner must creep into every cell. A trip along such a row takes three times as long.
