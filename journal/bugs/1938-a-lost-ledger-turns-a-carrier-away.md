# 1938. A ledger that says `lost` turns a carrier away (open)

## How it showed
A tester of the ledger restored a station to before a pickup. The carrier reached its chute before the loss was accepted, and was sent to the reject lane.

## Cause
The station refuses a permit for a parcel that its belt lists, and that list had been restored too.

## Fix
None yet.

## Test
`test_a_carrier_that_reaches_its_chute_before_the_acceptance_is_unloaded` is expected to fail.

## Cost
None, as nothing has changed.
