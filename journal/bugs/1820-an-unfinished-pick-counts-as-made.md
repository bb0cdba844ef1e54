# 1820. An unfinished pick counted as made

## How it showed
A developer found it on virtual time, while testing a fix of [1653](1653-a-belt-forgets-a-pick-that-it-has-seen.md). It has not been shown with real processes.
A robot with `trust_lifts` and no load sensor is killed as its pick begins, and a person takes the parcel off the belt. The robot is back 25 s later. It never makes the pick, but drives to a chute with no sensor, and the task reads `delivered`.

## Cause
The belt says that the parcel has left, and `deck_checks.may_have_made` then decides whether it left on this vehicle. If the driver keeps no list of finished picks, it goes by the last lift that the vehicle was given, which need not have been finished.
A robot that is back after 8 s makes the pick again, and gets nothing. That also reads `delivered`, but on the word of a vehicle that the operator has chosen to trust.

## Fix
Without such a list, a finished pick and a cancelled one look the same, so the robot no longer chooses. It carries whatever it has to the chute, and writes down that its word does not count for that parcel. The task ends `unconfirmed`, unless the chute's sensor sees the parcel.
The VDA 5050 driver keeps a list. The test bed's vehicles now do too, and no longer pass a failed pick off as a finished one.

## Test
`test_a_pick_that_was_never_finished_delivers_nothing` fails without the fix. `test_one_that_was_finished_reaches_its_chute` holds the sound parcel.

## Cost
With a driver that keeps no list and no sensor at the chute, a sound parcel whose robot is down for over 13 s from the end of its pick ends `unconfirmed` in its chute. It used to read `delivered`.

## What was tried and failed
That function was made to believe only a list. The parcel that a person took then ended `carrier_lost`. But so did a sound one, in a reject lane, whose robot was down for 25 s from the end of its pick.
And with a restart of the station added, the robot still made its pick again, and the task still read `delivered`. So that was not kept.
