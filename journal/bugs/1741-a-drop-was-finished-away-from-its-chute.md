# 1741. A drop was finished away from its chute

## How it showed
The tester of the connectors stopped a vehicle in its drop, pushed it 4 m and released it. It finished the drop there, onto the floor or with the parcel taken off, and the task read `delivered`.

## Cause
The fix of [493](493-delivered-away-from-the-chute.md) excused any distance while the action ran, since a fork vehicle leaves its cell in a lift.

## Fix
A vehicle that is held does not move by itself. So a drop is displaced if the vehicle has left its cell while it was held or unheard, before the drop was seen to be made. That drop is cancelled, and ordered again at the chute if the parcel is still aboard. Otherwise it delivers nothing.

## Test
`test_a_drop_that_is_pushed_away_from_its_chute_delivers_nothing_there`. Four of its cases fail without the fix, and the two in which the vehicle is pushed back are controls.

## Cost
A drop that is made unheard, by a vehicle that is off its cell when it is heard again, ends `unconfirmed` unless the chute has a sensor. A restart of the robot already had that result.
