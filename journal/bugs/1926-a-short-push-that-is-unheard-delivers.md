# 1926. A short push that was not heard still delivered

## How it showed
It is what the fix of [1924](1924-a-short-push-still-delivered.md) left, and was shown on virtual time. A vehicle was stopped in its drop, pushed 0.9 m and released, all while its link was down. The parcel on the floor read `delivered`.

## Cause
The vehicle still counted as being at its chute, and its states were those of a fork that has moved in its own drop. Only a hold that the robot had heard of put such a drop in doubt.

## Fix
A gap in the states may hide a hold, so it counts as one. If the vehicle has moved by over 0.3 m across a gap in its drop, only the chute's sensor can show the delivery. [2004](2004-lost-states-hid-a-push.md) says what counts as a gap.

## Test
The unheard cases of `test_a_short_push_counts_too` fail without the fix.

## Cost
A fork that moves in its own drop, unheard, ends `unconfirmed` at a chute with no sensor, even if it stays in its cell. That widens [1745](1745-a-fork-that-drops-unheard.md). A push aside and back within one gap can't be seen, like a hand that takes the parcel.
