# 1382. A dead dock link held its carriers for half an hour

## How it showed
The tester of the carriers cut only a chute's dock link. The task, and a robot that waits for an outcome, were still there after 600 s. The lease brought this.

## Cause
Each question next door renewed the lease, though the answer only sent the robot back.

## Fix
A sighting elsewhere, from which the carrier is only sent back, renews its lease only if it is the first on the way to that chute. After a second, its status reports no longer count either.

## Test
`test_a_carrier_that_is_only_ever_sent_back_to_a_dead_dock_link_is_not_waited_for` in `tests/induct/test_carrier_leases.py` fails without the fix.

## Cost
Such a task ends about a minute later than it did before the lease.

## What was tried and failed
The first fix left the status reports out. It passed a test without a radio, and failed on real processes, where the drives next door passed for a jam.
