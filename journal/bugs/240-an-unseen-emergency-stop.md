# 240. An emergency stop uses up a parcel's wait

## How it showed
On the fake site a parcel ended `no_robot` during a stop that had caught the only robot away from the docks. So did one that had yet to come onto its belt, after only `give_up_s` of a stop that the station knew of.

## Cause
Only robots at docks told of a stop, and a missing parcel's wait ignored stops.

## Fix
In part. A robot's status report by radio now tells of a stop too, but only for the waits on the belt. A missing parcel's wait stands still during a stop.
It is still open where the station hears nothing, which is just what it hears of a fleet that is gone.

## Test
`test_nor_does_a_stop_that_catches_no_robot_at_a_dock_use_up_the_hour`, whose second case is an expected failure, and `test_a_parcel_that_an_emergency_stop_keeps_from_its_belt_is_waited_for`, in `tests/induct/test_every_task_ends.py`. Both failed before the fix.

## Cost
One halted vehicle nearby can make `no_robot` take 90 minutes, for a missing parcel too.

## What was tried and failed
Nothing else was run. If such a report put off carriers too, one halted vehicle would delay every lost parcel's outcome by half an hour.
