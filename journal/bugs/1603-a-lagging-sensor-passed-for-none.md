# 1603. A lagging load sensor passed for none

## How it showed
The tester of the last transfer fixes repeated [1590](1590-a-load-that-was-no-longer-shown-read-delivered.md) with a sensor that lags by half a second.

## Cause
A load was noted only if it was shown as the pick ended.

## Fix
It is noted whenever it is shown, and goes with the next write of the deck's file.

## Test
`test_a_vehicle_that_no_longer_shows_its_load_delivers_nothing`.

## Cost
None.

## What was tried and failed
Nothing failed.
