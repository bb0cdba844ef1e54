# 611. A slow dock link changes the order in which parcels leave (open)

## How it showed
A tester who attacked the fix of 604 found it, on real processes. It is older than that fix. With 0.8 s each way, parcels that came 2.5 s apart left in any order.

## Cause
It was not traced. In virtual time it shows only if a berth comes free within a round trip, so the next loading seems to begin before the first has come to nothing.

## Fix
None.

## Test
`test_a_slow_dock_link_keeps_the_order_of_parcels` in `tests/runtime/test_held_loadings.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was tried, for lack of time.
