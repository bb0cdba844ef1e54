# 79. A site's only station, restored whole from a backup, hands a parcel over again (open)

## How it showed
It is what is left of [bug 18](18-a-second-pickup-from-an-old-belt-file.md), and was found by going through the files that can come back old.

## Cause
With one induct station and the stand-in belt, the ledger and the belt's list are two files on one machine. If both come back from before a loading, the station is in exactly the state that it was in then.

## Fix
None, and no complete one is possible. Take two histories with the same backup. In one the power fails just after it, with the parcel on the belt. In the other the parcel is carried, and the backup is restored.
The station has the same files in both, and has to load the parcel in the first. So some other node must tell it that it is in the second. That can only be a robot or an eject station,
and the promises let any number of those be off or lose their disks. A site on one computer restores them all with the same backup. Then every node is in the same state in both histories.

A second induct station on another computer prevents it, and so does a belt with a scanner.

## Test
`test_a_lone_station_whose_whole_state_is_restored_orders_no_second_pickup` in `tests/runtime/test_transfers.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
No fix was tried in code. Asking every robot at each start would leave the belt standing for as long as any one of them is off. Having the parcel's eject station record each loading first is untried. It would narrow the bug to where that station's disk goes back too, and would pass the test as it is.
But no parcel could be loaded while its chute is out of reach, and since a backup may be of any age, the chute would need a rule for what it has had to forget.
