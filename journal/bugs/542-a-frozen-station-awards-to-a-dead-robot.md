# 542. A frozen station can make the fleet name a dead robot for half a second

## How it showed
A tester who attacked the fix of bug 519 found it, on real processes. A station and its clock were frozen for 25 s, while a robot docked there and died. Other stations then named that robot for 0.6 s, 20 s after its death. It also took a backlog in the station's radio.

## Cause
By reading: the old dock message wins an award before the radio has brought the true time. A station's own awards are passed on after a jump at once, unlike other claims.

## Fix
An award waits for a sign of the jump like any other claim, which takes an exception away. If no sign comes within a second, the award ends and the station offers the parcel again.

## Test
`test_a_frozen_station_that_wakes_to_an_old_dock_message_spreads_no_award_to_a_dead_robot` in `tests/auction/test_leases.py`.

## Cost
None.

## What was tried and failed
Nothing was tried.
