# 1113. `skerry driver check` drove a vehicle without `--move`

## How it showed
The tester of the connectors closed the aisle in which a vehicle stood, and ran the check. The vehicle drove 0.9 m while the command printed that it stood still.

## Cause
The check promises that nothing moves. It told the driver to stand still, which for a robot includes leaving a closed aisle, plugging in on a charger, and an order that empties the list of actions.

## Fix
`Place.may_move` tells a driver that it is only being checked. The VDA 5050 pilot then doesn't steer at all, and reports the cell on which the vehicle really stands. In a closed aisle the check fails, and names the place.

## Test
`test_a_vehicle_that_is_only_checked_is_not_led_out_of_a_closed_aisle` and `test_nor_is_it_plugged_in` in `tests/vehicles/test_where_parcels_go.py`, each seen to fail when the pilot steers all the same.

## Cost
Nothing: a running robot is unchanged.

## What was tried and failed
Nothing failed.
