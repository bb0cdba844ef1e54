# 1116. A frozen controller was trusted after its station's restart

## How it showed
The tester of the connectors froze a chute's registers and restarted its station. A waiting carrier dropped its parcel uncounted, and `skerry driver check` passed.

## Cause
A stale reading is none. The first reading counted as a heartbeat. The same mistake was in two more places: a heartbeat that had changed at any time in a long cut counted as having changed just now, and a reading went on counting for 3 s after its driver had failed.

## Fix
A change of the heartbeat is dated to the reading before it, and a status counts only within 1 s of that. Otherwise the driver reads on for up to 1 s, and then fails. No lift begins from a driver's failure until its next good reading.

## Test
`test_a_controller_that_froze_unseen_is_never_trusted` and `test_a_reading_from_before_a_failure_starts_no_lift` in `tests/drivers/test_modbus_commands.py`, each seen to fail without its part of the fix.

## Cost
The first reading after a start or a cut takes up to half a second. A freeze can still go unnoticed for up to 2 s, since the driver waits a second for the next beat.

## What was tried and failed
Nothing failed.
