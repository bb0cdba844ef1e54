# 1740. A failed lift counted as made

## How it showed
The tester of the connectors let a drop move its parcel off the sensor, pull it back and say `FAILED`, with `loads` 1.5 s late. The task read `delivered`, and the parcel went to the reject lane. A pick read `picked_up` in the same way.

## Cause
A reading has an age. The driver gave the sensor its 3 s only where it said that nothing had moved, and believed the opposite at once.

## Fix
After any lift that ends without `FINISHED`, `loads` counts only in a state that is heard 3 s later (`Lifts._sensor_may_lag`). That replaces two narrower waits.

## Test
`test_a_lagging_sensor_makes_no_failed_lift_count`. Its four cases fail without the fix.

## Cost
A failed drop is ordered again after 3 s, and not at once. A vehicle with a sensor that never says `FINISHED` loses 3 s in each lift. Other lifts cost nothing more.
