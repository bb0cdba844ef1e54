# 611. A slow dock link changed the order in which parcels left

## How it showed
A tester who attacked the fix of 604 found it, on real processes. It is older than that fix. With 0.8 s each way, parcels that came 2.5 s apart left in any order.

## Cause
A robot should have one order at a time. Its hold lapsed before the order came, so it asked for a parcel again, and the next was loaded through the other berth.

## Fix
A robot gets no award during the first 4 s of a loading of its own. After that it may, since one that has lost its record would otherwise block a berth.

## Test
`test_a_slow_dock_link_keeps_the_order_of_parcels` in `tests/runtime/test_held_loadings.py`.

## Cost
A robot that has forgotten its loading waits up to 4 s for another.

## What was tried and failed
Nothing failed.
