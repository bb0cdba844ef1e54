# 2321. A parcel that fell off is not where the runbook says

## How it showed
In the site audit's `blind-stands-with-mishaps`, two parcels fell off their vehicles on the way, and ended `carrier_lost`. The runbook said that such a parcel is on the robot or in a reject lane.

## Cause
A vehicle whose load has gone visits a reject lane, and its task ends like that of any other carrier that never reaches a chute. The outcome is true, since the parcel was not delivered, but the runbook left the floor out.

## Fix
The runbook also names the floor along the robot's way. The code is unchanged.

## Test
That story still has such parcels, and holds their outcomes against where they are.
