# 83. With its station down and no sensor at the chute, a waiting parcel can be made `delivered` (open, but not with the shipped drivers)

## How it showed
It is what is left of [bug 17](17-a-robot-marks-waiting-parcels-delivered.md), and was found by going through what a captured robot can say.

## Cause
With a belt that has a scanner, a handover waits for no mirror. So while an induct station is silent its mirrors can't tell a parcel on its belt from one that it has just loaded. They permit the unloading,
so that parcels on their way are delivered. A chute without a sensor then takes the captured robot's word for the drop, and the eject station writes a receipt.

## Fix
The stand-in belt, which is the only one that ships, has each carrier committed before its loading. So on such a site (`NodeContext.belts_hold_loadings`) a mirror refuses any robot that the row doesn't name.
The bug is left for a site with belts of its own that don't wait for the ledger, and chutes without a sensor.

## Test
`test_a_chute_without_a_sensor_takes_no_parcel_that_is_on_the_belt_of_a_station_that_is_down` in `tests/induct/test_false_robot.py`. It passes for belts that hold loadings back, and is expected to fail for others.

## Cost
None.

## What was tried and failed
Nothing else was tried in code. Every belt could commit each loading before it is ordered, which adds a commit to every belt wait and stops a station that is cut off from loading.
Another way is a token that can't be worked out from the wire, which the vehicle gets with the parcel and keeps with its deck.
