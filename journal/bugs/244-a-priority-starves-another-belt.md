# 244. A high priority at one belt starves another into `no_robot`

## How it showed
In a simulation, two robots served a belt that was kept full at priority 9. A parcel of priority 0 at a belt 8 m from their chute ended `no_robot` after an hour, and so did one 18 m away, out of radio range. At equal priorities the latter was delivered in 451 s.

## Cause
Priority 9 counts as 90 minutes of waiting, also between belts, and a parcel is given up after 60.

## Fix
A parcel is listed as having waited for half an hour at most. The two are now delivered after 2,013 and 2,193 s. The order on each belt is as before.

## Test
`test_the_highest_priority_at_one_belt_leaves_no_other_without_robots_for_an_hour` in `tests/sim/test_nothing_waits_for_ever.py` fails without the fix.

## Cost
Between belts, priorities from 3 up count alike. The half hour is no setting, so a `no_robot_s` that is not well above it brings the bug back.
A fleet that is far behind with its work may still leave a belt alone for an hour, which was not run. With a restart of the starved station after 1,750 s, the parcel was delivered.

## What was tried and failed
Nothing else was run. Raising the rank at the starved belt would not reach robots that are out of its radio range.

## Attempt to break it
With the starved belt 100 m and 300 m from the chute, its parcel was delivered after 2,434 and 2,854 s. That grows with the distance, and a longer one was not run.
