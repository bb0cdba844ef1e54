# 3060. A pause holds the old lease of a robot that is free again

The outcome came late, but was true.

## How it showed
In the audit's story `faults-in-tours`, two parcels went to a reject lane without their labels just before a pause. They had no outcome five minutes after the resume.

## Cause
The fix of [3000](3000-a-distant-pause-used-up-the-fleet.md) waits `standstill_max_s` after a pause for each carrier that is not sighted with its parcel. A robot that has lost the label is never sighted with it, though it is heard and at work.

## Fix
A report that was made after the pause, by a robot that is not paused, ends that wait. A loaded robot then gets the time for one whole trip, since it may have only just heard the resume. A station asks for it only a minute before the lease would otherwise end, as it does for any late carrier, so a resume sets off no burst of questions.

## Test
`test_a_parcel_that_its_robot_has_rejected_ends_as_soon_after_a_pause` in `tests/sim/test_filling_robots.py`.
