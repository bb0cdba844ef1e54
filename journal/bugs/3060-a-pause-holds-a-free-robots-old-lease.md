# 3060. A pause holds the old lease of a robot that is free again

This bug is open. The outcome comes late, but is true.

## How it showed
In the audit's story `faults-in-tours`, two parcels went to a reject lane without their labels just before a pause. They had no outcome five minutes after the resume.

## Cause
The fix of [3000](3000-a-distant-pause-used-up-the-fleet.md) waits `standstill_max_s` after a pause for each carrier that is not sighted with its parcel. A robot that has lost the label is never sighted with it, though it is heard and at work.

## What a fix needs
A report that was made after the resume, by a robot that is not paused, should end that wait. Stations must not all ask for every carrier's report at the moment of a resume. Nothing has been tried.

## Test
`test_a_parcel_that_its_robot_has_rejected_ends_as_soon_after_a_pause` in `tests/sim/test_filling_robots.py`.
