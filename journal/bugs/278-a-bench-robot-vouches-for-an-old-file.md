# 278. A bench robot's recent old deck file made a delivered parcel read `carrier_lost`

## How it showed
On the fake site a parcel was delivered, and its eject station crashed before it stored the receipt. The robot restarted on a file from its way there, showed the parcel to the restarted station, which was cut off from the ledger, and died. The task read `carrier_lost`.

## Cause
A station takes a parcel that it is shown as proof that its earlier incarnation did not unload it. On a bench only the file said that the parcel was aboard.

## Fix
The vehicle reports a parcel from before its restart as `unproven`, and the robot then doesn't say that it has outlasted an incarnation.

## Test
`test_nor_does_a_recent_one_whose_robot_shows_the_parcel_and_then_dies` in `tests/runtime/test_bench_vehicle.py`. It fails without the fix.

## Cost
Such a task ends `unconfirmed` also if the file was true.

## What was tried and failed
Nothing failed.
