# 4031: a vehicle that is pushed back keeps its old speeds, and collides

**Found by** the tester of drivers, with two vehicles on a figure of eight.

**How it showed.** A person pressed a vehicle's emergency stop, pushed it back over a crossing, and released it. It drove its old edge at 1.31 m/s through the crossing, which had since been granted to another. The bodies overlapped by up to 0.27 m. The mode `INTERVENED` did the same.

**Cause.** An order's limits and grants are safe only for a vehicle that drives it from point to point. Nothing ended an order when that ceased to be so. The pilot only waited while its vehicle was held, and even went on asking for grants.

**Fix.** `Progress.is_held` tells the pilot, which cancels, and begins no order and no passage until the vehicle is released. The driver also counts an order as lost if a vehicle that stood has moved by 5 cm, or is 30 cm off its edges. It sends the cancel in `INTERVENED`, as version 3.0 allows.
A paused vehicle gets the cancel only once it has been moved, since a cancel ends some vehicles' pause. In `MANUAL` no cancel may be sent, so a state with no order counts as its confirmation, if the vehicle had shown every message.

The same rule closes the half of 4036 that is the pilot's: during an operator's pause no order starts a vehicle, and one that is barred loses its base.

**A vehicle that ignores `theta`** only had a fault, and drove on. It now gets no point beyond a turn until it has made one, and no order at all once it has missed one. The pilot's allowance for skipped turns is gone.

**Tests.** `tests/vehicles/test_held_and_moved.py`, and `test_a_vehicle_that_ignores_a_turn_is_stopped_before_it_sets_off_and_has_a_fault`. The random walks of `tests/pilot/wandering.py` have people who hold, push and turn vehicles.

**Cost.** A vehicle sets off one order later after an emergency stop.

**What no rule covers.** If a robot's process hangs while its vehicle is held, moved and released, only the broker's last will cancels the order.
