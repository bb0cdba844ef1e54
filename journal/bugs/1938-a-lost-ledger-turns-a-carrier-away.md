# 1938. A ledger that says `lost` turns a carrier away

## How it showed
A tester of the ledger restored a station to before a pickup. The carrier reached its chute before the loss was accepted, and was sent to the reject lane.

## Cause
The station refuses a permit for a parcel that its belt lists, and that list had been restored too.

## Fix
While the ledger says `lost`, a parcel that only the belt's list shows is not known to be there. Its carrier gets a permit as if the station were down: it needs the token of that row, and only the chute's receipt ends the task. A parcel that a scanner has shown still gets none.

## Test
`test_a_carrier_that_reaches_its_chute_before_the_acceptance_is_unloaded`.

## Cost
None.
