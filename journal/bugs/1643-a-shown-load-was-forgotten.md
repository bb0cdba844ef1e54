# 1643. A load that had been shown was forgotten

## How it showed
The tester of the connectors let a parcel fall off a vehicle that leaves `loads` out while it is empty. It read `delivered` if it fell before the pick had ended, or if the sensor had lagged and the robot then restarted.

## Cause
What a sensor has shown must stand. It was noted in two places, of which one skipped the pick and the other didn't write the file.

## Fix
`_watch_the_load` notes it in the file, from the start of the pick.

## Test
`test_a_load_that_was_shown_only_in_its_pick_is_missed`, and the test after it.

## Cost
One more write of the deck's file for each parcel, unless the load first shows as the pick ends.

## What was tried and failed
Nothing failed.
