# 4272. The parts of a turn ran together

The tester of vehicles found it, with vehicles that rotate on through nodes as they roll through those of a straight. Four of four pairs of neighbours overlapped by 14 mm.

All parts were in one message, and VDA 5050 makes a vehicle stop only on the last node of its base, or for a blocking action. The standard has no harmless action for a node. So the relay now sends a part only once the vehicle has made the one before, and stands.

That alone cost too much. So the pilot halves one part of each turn, and the halves go in one message, which is safe even if they run together. A vehicle that reports `driving: false` between them gets all parts at once until its robot restarts. The tests' solid vehicle, whose body always stopped there, now reports that.

These are the metres that wandering vehicles drove in 60 s through the driver, in one run each, with orders that take 0.1 to 0.3 s.

| turns | one vehicle | eight, a good radio | eight, no radio |
| --- | --- | --- | --- |
| before | 48 | 308 | 219 |
| part by part, for a vehicle that reports no stop | 14 | 156 | 116 |
| for a vehicle that reports its stop | 43 | 286 | 232 |

The simulator doesn't use the driver, so its figures are those of a vehicle that reports its stop. The tests are `test_the_parts_of_a_turn_do_not_run_together` and the one after it.
