# 3452. A parcel shares the trip of one that its robot has left in a reject lane

This bug is open, and has no test.

## How it showed
The audit's `faults-in-tours` failed M4 with seed 34513, at f7e53c36. A robot had one parcel aboard, and its vehicle restarted in the pick of a second. The robot took the first to a reject lane, came back, and picked the second.
Both tasks then had one `trip`, and each `tour` listed both, though they were never aboard together. Both outcomes were true: `carrier_lost` and `delivered`.

## Cause
The fix of [2980](2980-a-parcel-keeps-the-trip-that-left-without-it.md) begins a new trip only once another parcel of the old one has been to a chute. A drop into a reject lane doesn't count as that. This is inferred from the record and that entry.

## Cost
A client sees a wrong `trip` and `tour`. No parcel is at risk.
