# 1651. A planned stop made a chute miss a drop

## How it showed
The tester of the transfer fixes sent SIGTERM to an eject station in a drop. The parcel took 3 s to slide to the only sensor, and was not delivered.

## Cause
A planned stop should leave no doubt. Only a belt waited for its sensor ([1588](1588-a-planned-stop-missed-a-pick.md)).

## Fix
Any station with a sensor does.

## Test
`test_and_for_what_the_chutes_shows`.

## Cost
At worst, a chute with a sensor takes the time of a lift and 21 s to stop. It stops sooner once its parcels have passed.

## What was tried and failed
Nothing failed.
