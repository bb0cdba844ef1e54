# 19. A robot's word gave `delivered` for a parcel that the chute had refused

## How it showed
A program with one robot's key was loaded, got a permit at a chute that took nothing, and said `Dropped` at the induct station. The task read `delivered`. No station had crashed.

## Cause
The ledger believed the carrier as soon as the row listed any permit. The eject station knew that it had not used that permit, and was not asked.

## Fix
The replica asks the eject station (`AskAccount`), which answers with the permits that it is sure that it has not used (`Account`).
The robot is believed only if a permit is left over, as after a crash or an unloading that stays in doubt, or if the station is silent for 1.5 s.
While the chute is still at work, the report is neither believed nor acknowledged, so an honest robot keeps it.

## Test
`tests/induct/test_false_robot.py`, from `test_its_word_does_not_count_against_an_eject_station_that_knows`. The program's case no longer shows: the task stays `picked_up`.

## Cost
Two new messages on the wire. A delivery that only the robot knows of is reported one round trip later, or 1.5 s later if the eject station is down.

## What was tried and failed
Nothing else was tried. A silent eject station has to count as one that can't know: otherwise a true delivery at a station that never returns would end `unconfirmed`.
So a robot that holds a permit and can jam the wire still gets `delivered` for the parcel that it keeps, as the threat model says.

## Attempt to break it
Another robot could falsify the eject station's account, which then outweighed the true carrier's report: [bug 116](116-a-robot-marks-anothers-permit-unused.md).
