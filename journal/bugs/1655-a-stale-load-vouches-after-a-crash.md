# 1655. A stale load vouched for a drop after its chute's crash

## How it showed
The last tester let a parcel fall just before a chute with a counter, and killed the eject station in the drop. The task read `delivered`.

## Cause
The wait of [1652](1652-a-slow-sensor-missed-a-late-fall.md) was skipped at a chute with a sensor, but the vehicle's stale reading was still stored as evidence.

## Fix
A vehicle that shows a load waits for its sensor at every chute.

## Test
`test_a_slow_sensor_delivers_no_fallen_parcel_once_the_chutes_station_has_crashed`, which fails without the fix.

## Cost
Each drop by a VDA 5050 vehicle that reports `loads` now takes 3 s longer at a chute with a sensor too, or more as in [1654](1654-the-wait-for-a-sensor-runs-out-unheard.md). `trust_lifts` spares that.

## What was tried and failed
Dropping at once, and not counting the early reading, was considered. A sound parcel would then end `unconfirmed` whenever its chute's counter lost track or its station crashed, though its vehicle has a sensor.
