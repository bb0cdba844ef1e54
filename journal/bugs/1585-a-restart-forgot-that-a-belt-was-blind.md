# 1585. A restart forgot that a belt could not tell

## How it showed
The tester of the transfer fixes restarted a station in a pick of which its belt could not tell. With `trust_lifts` a sound parcel ended `unconfirmed`. Without it, a pick of nothing read `delivered` once the sensor said that no parcel was there, which is bug 1411.

## Cause
What a sensor has shown must outlast a restart, and so must its failure to show anything.

## Fix
The belt's file notes a loading that began blind. A station that has also lost that file still takes a parcel that is gone for one that was picked.

## Test
`test_a_restart_changes_nothing_about_a_pick_of_which_the_belt_could_not_tell`.

## Cost
One more write of that file for each loading at a belt whose driver has a sensor that can't tell.

## What was tried and failed
Nothing failed.
