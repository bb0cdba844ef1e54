# 4034. A vehicle that was too large, or whose factsheet couldn't be read, got work

The tester of connectors found it. With `body_m = 0.7`, a vehicle worked whose load set was 1.2 m long, or whose outline reached 0.6 m ahead. So did one that was 1.2 m long and gave `msgLen: -1`.

Only `width` and `length` were read, and one bad field dropped the whole factsheet, after which the driver went on as if there were none.

`outline.py` now measures the envelopes and the load sets round the point that the vehicle reports, and a load set's braking limit counts too. A negative limit means none. A factsheet that can't be read gives the fault `factsheet`, and cancels a drive that is under way, until a readable one comes.

Holding every envelope to `body_m` would be wrong, since the standard lists scanners' fields among them and has no mark for those. So an envelope is left out if its name or description speaks of a field. Load sets count only if they have the type that picks are ordered with, or if none has that type.

The tests are in `tests/vehicles/test_keeping_to_the_factsheet.py`. The cost is that a vehicle with a malformed factsheet, which worked before, now stands.
