# 1926. A short push that is not heard still delivers (open)

## How it showed
It is what the fix of [1924](1924-a-short-push-still-delivered.md) leaves, and was shown on virtual time. A vehicle is stopped in its drop, pushed 0.9 m and released, all while its link is down. The parcel on the floor reads `delivered`.

## Cause
The vehicle still counts as being at its chute, and its states are those of a fork that has moved in its own drop.

## Fix
None yet. Any unheard move could leave the drop in doubt. But then every such fork would end `unconfirmed` after a mere cut of its link, which would widen bug 1745. That was not tried.

## Test
The unheard cases of `test_a_short_push_counts_too` are expected to fail.

## Cost
None, as nothing has changed.
