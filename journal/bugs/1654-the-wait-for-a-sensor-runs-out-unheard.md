# 1654. The wait for a slow sensor runs out while the vehicle is unheard (open)

## How it showed
The last tester repeated [1652](1652-a-slow-sensor-missed-a-late-fall.md), and cut the vehicle's link for 3.5 s as it arrived. The fallen parcel read `delivered`.

## Cause
The wait goes by the robot's clock, and not by the time of the vehicle's last state.

## Fix
None yet. The driver should add the age of that state to the reading's, and ask for a new state meanwhile.

## Test
`test_a_load_is_no_newer_than_the_last_state_that_showed_it` is expected to fail.

## Cost
None, as nothing has changed.

## What was tried and failed
Nothing was tried, for lack of time.
