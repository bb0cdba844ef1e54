# 46. An unplugged or jammed chute holds every robot

## How it showed
An eject station that ran but was cut from the wire held each robot that came, long after its parcel had been given up, until no robot was left for any chute. At a chute that kept refusing, the parcel was never even overdue.

## Cause
Each `Hold` renewed the robot's patience, and each report of a waiting carrier renewed the ledger's.

## Fix
A robot that has been held for one and a half times `eject_patience_s` drives to an induct station, asks whether its task has an outcome, and comes back (`robot/outcome_trip.py`). It rejects the parcel only if it has, so a split still rejects nothing.
It tells the eject station how long it will be away, and is reported as waiting meanwhile.

Such reports renew the ledger's wait for `standstill_max_s` in all, counted while the ledger can commit. Then the parcel becomes overdue, its token is voided, and the robot is turned away.

## Test
Five in `tests/induct/test_every_task_ends.py`, from `test_a_robot_leaves_an_unplugged_chute_and_serves_the_others` on. Two were expected failures, and the others were seen to fail without the fix.

## Cost
Two new dock messages, and a field in `Arrived`. In a split of over 405 s, held robots drive to ask, which uses charge, and one that is away when the wire heals delivers later by the rest of its trip.
A parcel at a jammed chute is overdue only after 30 minutes, and ends `carrier_lost` after 35.

## What was tried and failed
Nothing.

## Attempt to break it
Tried: an unplugged, jammed and restarting chute and a split with the shipped drivers; splits with up to 12 robots in the line; restarts of the robot on its trip, with and without its disk; a station with an empty or old disk to ask; a robot's key on the notice; idle robots in the berths.
That found bugs 157 and 159, which are mended, and 158, which is open.

The trips cost much charge. With the belt 150 m from the chute, a robot at 30% kept its parcel through 3,660 s of a split, and through 6,860 s with the trips taken out. At 12% it was 1,210 s and 2,000 s.
