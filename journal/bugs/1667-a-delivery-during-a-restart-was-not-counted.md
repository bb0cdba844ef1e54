# 1667. A delivery during a station's restart was in no count

## How it showed
The tester of the operator's tools killed a station for 40 s, in which its parcel was delivered late. `CutoffMissed` never fired.

## Cause
The process that commits an outcome counts it. The metrics went by the time of the delivery, which was before the start.

## Fix
An outcome of the station's present epoch is counted, whenever it ended.

## Test
`test_a_delivery_while_the_station_was_down_is_counted_and_no_earlier_outcome`.

## Cost
None.
