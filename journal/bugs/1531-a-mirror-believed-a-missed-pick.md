# 1531. A mirror took a missed pick for a pickup

## How it showed
The tester of the promises cut a station's wire for 20 s, after a pick that got no parcel. The task read `delivered`, though the belt saw its parcel.

## Cause
That of [1355](1355-evidence-was-lost-with-a-stations-memory.md).

## Fix
The same: the row is marked together with its carrier.

## Test
Those of 1355.

## Cost
That of 1355.
