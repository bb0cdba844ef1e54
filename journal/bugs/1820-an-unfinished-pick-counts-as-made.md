# 1820. An unfinished pick counts as made (open)

## How it showed
A developer found it on virtual time, while testing a fix of [1653](1653-a-belt-forgets-a-pick-that-it-has-seen.md). It has not been shown with real processes.
A robot with `trust_lifts` and no load sensor is killed as its pick begins, and a person takes the parcel off the belt. The robot is back 25 s later. It never makes the pick, but drives to a chute with no sensor, and the task reads `delivered`.

## Cause
The belt says that the parcel has left, and `deck_checks.has_made` then decides whether it left on this vehicle. If the driver keeps no list of finished picks, it goes by the last lift that the vehicle was given, which need not have been finished.
A robot that is back after 8 s makes the pick again, and gets nothing. That also reads `delivered`, but on the word of a vehicle that the operator has chosen to trust.

## Fix
None yet. Without such a list, a finished pick and a cancelled one look the same. The VDA 5050 driver keeps one.

## Test
`test_a_pick_that_was_never_finished_delivers_nothing` is expected to fail.

## Cost
None, as nothing has changed.

## What was tried and failed
`has_made` was made to believe only a list. The parcel that a person took then ended `carrier_lost`. But so did a sound one, in a reject lane, whose robot was down for 25 s from the end of its pick. Today that one is delivered.
And with a restart of the station added, the robot still made its pick again, and the task still read `delivered`. So that was not kept.
