# 1585. A restart forgot that a belt could not tell

## How it showed
The tester of the transfer fixes restarted a station in a pick of which its belt could not tell. With `trust_lifts` a sound parcel ended `unconfirmed`.

## Cause
What a sensor has shown must outlast a restart, and so must its failure to show anything.

## Fix
The belt's file notes a loading that began blind.

## Test
`test_a_restart_changes_nothing_about_a_pick_of_which_the_belt_could_not_tell`.

## Cost
One more write of that file for each loading at a belt whose driver has a sensor that can't tell.

## What was tried and failed
Nothing failed.
