# 590. Closing an aisle ended a sound carrier's parcel as `carrier_lost`

## How it showed
A tester found it on real processes, with no fault. A plan closed a passage just after a robot had lifted a parcel for a chute 12 m away. The other way was 320 m.
The task ended `carrier_lost` at 274 s, and the robot used the reject lane at 322 s. A change of the site must cost no task.

## Cause
The carrier's deadline came from the distance at its pickup, and no plan put it off.

## Fix
A plan that closes a cell puts off the void of each carried parcel, until its carrier could have reached the chute from any cell, with the usual grace.
The new distance from belt to chute would not do, since a carrier may have to turn back first. The trip is reckoned from the farthest cell by way of the induct station, whose tables already exist.

## Test
`tests/site_plan/test_detours.py`. The first fails without the fix. The others show that a dead carrier's task still ends, and that no other plan puts that off.

## Cost
A parcel whose carrier is dead when an aisle closes gets its outcome later, by up to a drive across the floor and a trip, with their grace. Each such plan renews that wait.
A parcel on a detour still reads `overdue` at the old time.

## What was tried and failed
Nothing failed. The longer deadline is not on the disk, which was [bug 608](608-a-restart-forgot-a-detour.md).
