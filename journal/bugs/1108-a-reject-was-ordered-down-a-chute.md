# 1108. A parcel for the reject lane was ordered down a chute

## How it showed
The tester of the connectors gave a layout's drops the parameter `stationName`. A reject was then ordered with the chute's name. With a factsheet that lists no `stationName`, a reject and a delivery were the same order.

## Cause
No layout or factsheet may change where a parcel goes. The layout and `action_parameters` overwrote the only mark of a reject, and the factsheet's list or its limit on parameters removed it. A reject also had the chute's `height` and `side`.

## Fix
`vda5050/lift_parameters.py` puts a reject's marks first, lets nothing overrule them, and takes from the layout only what describes the load.
A vehicle gets no work, and has the fault `factsheet`, if it takes no such mark, if a reject would look like a delivery, or if the drops at two chutes would be alike. So that this refusal has a remedy, `reject_parameters` gives the marks in the vehicle's own words.

## Test
`test_a_reject_has_nothing_of_what_the_layout_says_of_the_chute` and the three tests after it in `tests/vehicles/test_where_parcels_go.py`, each seen to fail without the fix.

## Cost
A vehicle whose drop takes no `stationName` stands until `reject_parameters` is set. The chutes are compared once for each plan and each factsheet.

## What was tried and failed
Nothing failed. Sending `stationName` in spite of the factsheet was considered, but a vehicle may ignore a parameter that it doesn't know.
