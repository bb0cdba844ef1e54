# 1681. A delivery during its station's restart was never counted

## How it showed
The tester of the operator's tools killed a station for 40 s, in which one of its parcels was delivered after its cutoff. No counter showed that delivery, and `CutoffMissed` never fired.

## Cause
Each outcome is to be counted by one process. A station took any that had ended before its start to have been counted, though its mirrors commit receipts while it is down.

## Fix
The process that numbers an outcome counts it, as was so for the ledger of a retired station. The cursor's epoch says which that is, and no clock is asked. The counts by chute and by destination had the same gap.

## Test
`test_a_delivery_while_its_station_is_down_is_counted_once_after_its_start` in `tests/runtime/test_operations_metrics.py`.

## Cost
None.
