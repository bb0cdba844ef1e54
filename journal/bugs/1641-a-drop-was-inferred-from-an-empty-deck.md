# 1641. A drop was inferred from an empty deck

## How it showed
The tester of the connectors let a drop fail, drove the vehicle 4 m by hand, and took the parcel off. It read `delivered`.

## Cause
Only a lift that has ended shows a drop. The robot reported one whenever a label had gone from its deck in a lift at that label's chute, even if it had only distrusted the deck.

## Fix
The vehicle's state names the parcel whose drop has ended, from the deck's file. The robot reports only that.

## Test
`test_a_parcel_that_is_taken_off_elsewhere_in_its_drop_is_not_reported_as_dropped`.

## Cost
None.

## What was tried and failed
Nothing failed.
