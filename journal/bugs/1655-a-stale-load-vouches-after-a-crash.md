# 1655. A stale load vouches for a drop after its chute's crash (open)

## How it showed
The last tester let a parcel fall just before a chute with a counter, and killed the eject station in the drop. The task read `delivered`.

## Cause
The wait of [1652](1652-a-slow-sensor-missed-a-late-fall.md) is skipped at a chute with a sensor, but the vehicle's stale reading is still stored as evidence.

## Fix
None has been tried. A reading should count only once the vehicle has stood for its lag.

## Test
`test_a_slow_sensor_delivers_no_fallen_parcel_once_the_chutes_station_has_crashed` is expected to fail.

## Cost
None, as nothing has changed.
