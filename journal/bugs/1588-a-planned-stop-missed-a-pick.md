# 1588. A planned stop made a belt miss a pick

## How it showed
The tester of the transfer fixes sent SIGTERM to an induct station in a pick. Its belt had the only sensor, and the task ended `unconfirmed`.

## Cause
A planned stop should leave no doubt. It waited only until the lift was ordered.

## Fix
At a belt with a sensor it waits until the pick has ended, for at most the time of a lift and 3 s.

## Test
`test_a_planned_stop_waits_for_what_the_belts_sensor_shows`.

## Cost
Such a stop takes that much longer.

## What was tried and failed
Nothing failed.
