# 1602. A carrier that no longer showed its load stood at its chute

## How it showed
The tester of the last transfer fixes had a vehicle stop reporting `loads` on its way. It stood at the chute for minutes.

## Cause
The fix of [1590](1590-a-load-that-was-no-longer-shown-read-delivered.md) refused the drop, and gave the robot nothing else to do.

## Fix
The robot now distrusts its deck, visits the reject lane and works on. The task ends `carrier_lost`.

## Test
`test_a_vehicle_that_no_longer_shows_its_load_delivers_nothing`.

## Cost
A parcel that is still aboard is rejected, even at a chute whose sensor could have shown it.

## What was tried and failed
Nothing failed.
