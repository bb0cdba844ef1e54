# 240. An emergency stop uses up a parcel's wait

## How it showed
On the fake site a parcel ended `no_robot` during a stop that had caught the only robot away from the docks. So did one that had yet to come onto its belt, after only `give_up_s` of a stop that the station knew of.

## Cause
Only robots at docks told of a stop, and a missing parcel's wait ignored stops.

## Fix
In part. A robot's status report by radio now tells of a stop too, but only for the waits on the belt. A missing parcel's wait stands still during a stop.
A station passes such reports on to the other induct stations. At first it waited a minute with that, and fuzz seed 6100105 then counted a stop of 45 s that only another station had heard of.

It is still open where no station that is on the wire hears anything, and there no fix is possible. Take two sites that are alike until every robot is out of range. At one the robots are then stopped for 70 minutes, and at the other they are gone for good.
Their stations get the same messages, and so act alike. Promise 1 has the second end its parcels `no_robot` after an hour, so the first does too. Only a new input, such as a wire from the emergency stop itself, could tell them apart.

## Test
`test_nor_does_a_stop_that_catches_no_robot_at_a_dock_use_up_the_hour`, whose second case is an expected failure, and `test_a_parcel_that_an_emergency_stop_keeps_from_its_belt_is_waited_for`, in `tests/induct/test_every_task_ends.py`. Both failed before the fix, as did `test_nor_does_a_stop_that_only_another_station_hears_of`.

## Cost
One halted vehicle anywhere can make `no_robot` take 90 minutes, for a missing parcel too.

## What was tried and failed
The news was first passed on without its age, so a stop was believed for up to 50 s too long, and that used up the limit on such waiting. If such a report put off carriers too, one halted vehicle would delay every lost parcel's outcome by half an hour.

## Attempt to break it
A tester only read the fix, and found nothing.
