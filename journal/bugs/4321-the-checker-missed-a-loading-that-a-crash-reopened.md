# 4321. The checker expected `no_robot` where nobody could know

## Who found it
Fuzz seed 800520213, after a change of timing gave it another history.

## How it showed
A parcel never came onto a belt whose sensor shows only whether a parcel waits. Its station crashed while it was calling the loading off. The task ended `unconfirmed`, and the checker called that needless.

## Cause
The row named a carrier, so the station had to allow that it had ordered the pick before its crash. A parcel that has been picked looks the same to that belt as one that never came, and a vehicle's "not moved" is never believed. The checker knew this only of a station with no mirrors.

## Fix
The checker also allows it if a restart has reopened a loading of that parcel. The parcel must still be one that never came, at a belt with no sensor for picks. The product is unchanged. The tester of lifts found the correction true but too wide, so the reopening now has to come with that restart.

## Test
That seed, in `tests/fuzz/test_open_seeds.py`.

## Cost
None.

## What else was weighed
The station could commit the carrier only once the belt shows the parcel. That would put a sensor's reading before every commit, and a restart would still take the loading up from the belt's file.
