# 52. A drained robot stays at a dead station

## How it showed
The station at which a drained robot had parked died and was retired. `skerry drain --undo` succeeded, but the robot never came back to work.

## Cause
A robot hears of its drain only at an induct station's dock, and a drained one always went to the nearest.

## Fix
`robot/parking.py`: after 45 s of asking at a station that is not open, the robot goes to the nearest of the others, and so on round them all. The time runs on while it stands aside between its turns in a berth.

## Test
The two tests of a drained robot in `tests/sim/test_nothing_waits_for_ever.py`. Both were seen to fail without the fix.

## Cost
A drained robot drives on its own if its station is down, drained or not serving for 45 s, and goes from one to the next for as long as all are.

## What was tried and failed
Nothing. The silence of the dock session can't be used, since with berths that session begins anew at each turn.

## Attempt to break it
With every berth of the dead station blocked, the robot stayed in the line for good. Time in the line now counts as unanswered
(`test_a_drained_robot_tries_another_station_if_every_berth_of_a_dead_one_is_blocked`). So it also leaves a living station after 45 s in its line.
