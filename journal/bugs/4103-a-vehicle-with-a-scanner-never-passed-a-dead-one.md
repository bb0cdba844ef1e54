# 4103. A vehicle with a scanner never passed a dead one in a line

The tester of the road found it, with real processes and one SIGKILL. The robot behind the dead one drove 7 cm on, backed up, and did that again every 8 s for good. The belt loaded 1 parcel a minute in place of 4.7.

**Cause.** A robot passes once its line has stood for longer than a berth's turn. The driver took each change of the vehicle's stop cell for a move. But a pilot releases the dead robot's cell, is barred, and takes it back, so the clock began again each time. The same flicker also ended a pass that had just begun.

**Fix.** A vehicle with a scanner has moved only once it is on another cell (`Driver.observe`), and a pass ends by that cell too (`Passing.is_over`).

**Test.** `test_it_passes_the_head_of_a_belts_line_once_a_parcel_waits[0.6]` in tests/sim/test_passing_a_dead_vehicle.py. The tester's script is clean.

**Cost.** None that we measured. We did not use the same rule for vehicles with holds, whose stop cell never goes back.
