# 83. With its station down and no sensor at the chute, a waiting parcel can be made `delivered`

## How it showed
It is what is left of [bug 17](17-a-robot-marks-waiting-parcels-delivered.md), and was found by going through what a captured robot can say.

## Cause
With a belt that has a scanner, a handover waits for no mirror. So while an induct station is silent its mirrors can't tell a parcel on its belt from one that it has just loaded. They permit the unloading,
so that parcels on their way are delivered. A chute without a sensor then takes the captured robot's word for the drop, and the eject station writes a receipt.

## Fix
On a real site every belt must have each carrier committed before its loading (`Transfer.HELD`), and a station refuses to start with one that doesn't say so (`Belt.holds_loadings`). A mirror there refuses any robot that the row doesn't name.
Only emulated belts still load without the ledger. In an emulated run the nodes have no keys of their own, and trust each other.

## Test
`test_a_chute_without_a_sensor_takes_no_parcel_that_is_on_the_belt_of_a_station_that_is_down` in `tests/induct/test_false_robot.py`, and
`test_a_real_station_does_not_start_with_a_belt_that_loads_without_the_ledger` in `tests/runtime/test_transfers.py`, which fails without the fix.

## Cost
None with the stand-in belt. With a belt that has a scanner, each loading waits for one commit and stays with its robot, and a station that can't commit loads nothing. The emulator's belt waits don't include that commit.

## What was tried and failed
Nothing else was tried in code. The emulated belts could wait too, which would take `belts_hold_loadings` away. But a row's carrier can't be changed, so the emulated vehicle would need the interlock's hold, and every figure would have to be measured again.

## Attempt to break it
Every real station has a keyring, and is started through the check. But the check takes a driver's word that it holds its loadings. No test showed that a started station's mirrors rely on that, so one was added. A captured robot that has agreed to load a parcel can still claim both its pick and its drop, where there are no sensors.
