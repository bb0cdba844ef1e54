# 1923. A drop that the vehicle never read counted as made

## How it showed
A tester silenced a waiting carrier's link, took its parcel off, and then let its chute order the drop. The task read `delivered`.

## Cause
The first empty `loads` ended the drop, though that state still showed the order before it.

## Fix
A drop is in doubt if its load goes while the vehicle still shows the order before it. A pick has long had the like rule.
A vehicle that shows no order once it has ended one can't give that proof.

## Test
`test_a_load_that_has_gone_before_the_drop_was_read_is_not_delivered` fails without the fix.

## Cost
A sensor that flickers in the instant between a drop's order and its start now sends the parcel to the reject lane, and its task ends `unconfirmed`.
