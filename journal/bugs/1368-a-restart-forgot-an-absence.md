# 1368. A parcel that never came read `delivered` after a power cut

## How it showed
The tester of the last fixes cut the power of a belt's controller and of its station together. The controller could then not tell where the parcel was, and a vehicle lifted nothing.

## Cause
What a sensor has shown must outlast a restart. The last sight of a parcel was only in memory, so the belt passed for one with no sensor.

## Fix
The belt's file notes an absence. And a loading that is taken up at a start is never blind if the belt has a sensor, since an earlier incarnation may have seen the parcel.
Without `trust_lifts`, a belt that can't tell shows no delivery anyway ([1122](1122-no-sensor-anywhere.md)).

## Test
`test_an_absence_stands_after_a_power_cut_of_belt_and_station`, and two tests in `tests/transfer/test_what_shows_a_delivery.py`.

## Cost
One write of the belt's file when a parcel is found absent, and one when it comes.

## What was tried and failed
Storing every sight was considered. It would put a sync before every pick.
