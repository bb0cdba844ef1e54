# 79. A site's only station, restored whole from a backup, hands a parcel over again (open)

## How it showed
It is what is left of [bug 18](18-a-second-pickup-from-an-old-belt-file.md), and was found by going through the files that can come back old.

## Cause
With one induct station and the stand-in belt, the ledger and the belt's list are two files on one machine. If both come back from before a loading, the station is in exactly the state that it was in then.

## Fix
None. The station can't tell, and the only other record is on the carrier, which may be off or out of reach for any length of time. A second induct station prevents it, and so does a belt with a scanner.

## Test
`test_a_lone_station_whose_whole_state_is_restored_orders_no_second_pickup` in `tests/runtime/test_transfers.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
No fix was tried in code. Asking every robot at each start would leave the belt standing for as long as any one of them is off. Having an eject station witness each loading is untried.
