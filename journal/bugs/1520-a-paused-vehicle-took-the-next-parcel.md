# 1520. A paused vehicle took the next parcel

## How it showed
The tester of the connectors paused a vehicle in its pick for six minutes, at a belt with two berths. It took the next parcel to the reject lane, and that one read `delivered`.

## Cause
That of [1356](1356-a-dead-robots-vehicle-took-another-parcel.md).

## Fix
The same: the paused vehicle counts as a rival.

## Test
Those of 1356, and the paused case of `test_a_pick_that_was_given_up_takes_no_parcel_from_the_other_berth`.

## Cost
That of 1356.
