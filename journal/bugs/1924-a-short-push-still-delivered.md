# 1924. A drop that was pushed a short way still delivered

## How it showed
A tester stopped a vehicle in its drop, pushed it 0.9 m, or 2.8 m off the map, and released it. The parcel fell on the floor, and read `delivered`.

## Cause
The driver places such a vehicle on its chute's cell, since vehicles stop short and forks leave the floor. The rule of bug 1741 looked only at the cell.

## Fix
A drop is in doubt if its vehicle was moved by over 0.3 m while it was held, and is released or emptied there. It can't be ordered again, since the vehicle would not drive back to a node that it has reached.
A short push that is not heard is [1926](1926-a-short-push-that-is-unheard-delivers.md).

## Test
`test_a_short_push_counts_too` fails without the fix.

## Cost
A vehicle that is pushed away in its drop has to be put back within 0.3 m, or left on another cell. Otherwise its parcel goes to the reject lane, and its task ends `unconfirmed`.
