# 1602. A carrier that no longer showed its load stood at its chute

## How it showed
The tester of the last transfer fixes had a vehicle stop reporting `loads` on its way. It stood at the chute for minutes.

## Cause
The fix of [1590](1590-a-load-that-was-no-longer-shown-read-delivered.md) refused the drop, and gave the robot nothing else to do.

## Fix
A chute's `Ask` says whether it has a sensor. If so, the vehicle drops, and only that sensor can make it a delivery.
Otherwise the robot distrusts its deck, visits the reject lane and works on, and the task ends `carrier_lost`. It does the same if it has already shown the load at a chute, since the ledger then relies on the vehicle's sensor.

## Test
`test_a_vehicle_that_no_longer_shows_its_load_delivers_nothing` and `test_only_a_chutes_sensor_delivers_a_load_of_which_its_vehicle_says_no_more`.

## Cost
A parcel that is still aboard is rejected at a chute with no sensor. One that has fallen off ends `unconfirmed` at a chute with one.

## What was tried and failed
The first fix rejected the parcel at every chute, even where a sensor could have shown it.
