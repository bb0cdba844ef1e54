# 185. An old deck file made a VDA 5050 vehicle pick twice

## How it showed
It was found by reading the pilot after the fix of [179](179-an-old-deck-file-after-a-reject.md), and shown by the test.

## Cause
Without a load sensor, a lift is done when the vehicle's state lists its action as finished, and the next order wipes that list. A robot that restarted on the same cell, with a file from the middle of the pick, ordered it again.

## Fix
A vehicle that has had an order to drive since a lift (`Pose.drove_on`) doesn't bear out a file in which that lift is under way.

## Test
`test_an_old_deck_file_does_not_repeat_a_pick_that_a_later_order_has_wiped_from_the_vehicles_state` in `tests/runtime/test_vda5050.py`. It fails without the fix.

## Cost
That parcel goes to a reject lane.

## What was tried and failed
Nothing failed.

## Attempt to break it
A restart of the vehicle wipes the list too: see [235](235-a-vehicle-restarts-under-its-robot.md).
