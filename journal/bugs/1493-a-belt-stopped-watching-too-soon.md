# 1493. A belt stopped watching before its sensor had shown the pick

## How it showed
The fuzzer found it, after the fix of [1355](1355-evidence-was-lost-with-a-stations-memory.md). The belt had the only sensor, the chute was next door, and a sound parcel ended `unconfirmed`.

## Cause
A loading ended as soon as its carrier asked for a permit, even if its evidence was still to come.

## Fix
If nothing else has seen the parcel, the belt watches for 10 s more, and the outcome waits for that.

## Test
`test_or_if_its_sensor_is_slower_than_the_trip`, and the test before it.

## Cost
A pick that the sensor has missed holds its belt for up to 10 s more.

## What was tried and failed
Nothing failed.
