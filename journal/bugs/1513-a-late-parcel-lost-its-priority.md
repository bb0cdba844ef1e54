# 1513. A late parcel starved where all others had a priority

## How it showed
The tester of the connectors gave all parcels priority 5, and let one of priority 9 come 20 s late. It was never tried again while the belt had others.

## Cause
The fix of [1366](1366-a-late-parcel-starves-behind-absent-ones.md) ranked a parcel as priority 0 after three absences. That is 50 minutes behind priority 5.

## Fix
That of [1512](1512-late-parcels-stopped-a-belt.md). The place at the back lasts only for a few pickups, or a parcel of low priority that waits for long would hold the late one behind it.

## Test
`test_a_late_parcel_keeps_its_priority`.

## Cost
That of 1512.
