# 526. The roll call hid a loading whose carrier the mirrors knew

## How it showed
A tester attacked the fixes of [470](470-no-roll-call-at-the-last-station.md) and [495](495-a-restored-station-shows-a-delivered-task-as-waiting.md), which together had caused this.
One of six stations stopped as a robot lifted a parcel, and was restored from a backup. The task got 503 where it had read `picked_up`, and when its carrier died it ended `unconfirmed`, and not `carrier_lost`.

## Cause
The belt notes what the roll call shows before the ledger is read, under a hold that no vehicle knows. So the vehicle could never say that it had made the pick, though the ledger named it as the carrier.

## Fix
If mirrors vouch for the row, and it is open and names that robot, the station takes the loading up under its real hold, as it did before 470 (`_ledger_knows_better`).
A ledger with no mirror may be as old as the belt, so nothing changes there.

## Test
`test_a_restored_station_follows_the_loading_whose_carrier_its_mirrors_name` in `tests/runtime/test_transfers.py`. It fails without the fix.

## Cost
Two more writes of the belt's file for such a parcel.

## What was tried and failed
Nothing failed.
