# 1162. An evacuation dropped a call-off

## How it showed
The tester of the ledger cut a station off as a carrier's name reached its mirrors, evacuated it, and restarted that robot. After the heal the task ended `unconfirmed`, though nobody had been told to lift.

## Cause
A station that returns from an evacuation drops its uncommitted writes, the call-off too, and begins as after a restart.

## Fix
It remembers its latest loading. If the evacuation's epoch is the only one since its own, no other sequencer can have started that loading, so it calls it off again.

## Test
`test_an_evacuation_binds_no_parcel_to_a_robot_that_was_never_told_to_lift`.

## Cost
None. A station that has also restarted knows no more than before.

## What was tried and failed
Noting the call-off in the belt's file was considered. An old copy of that file could call off a loading that has been resumed and made since.
