# 1745. A fork that makes its drop unheard counts as pushed (open)

## How it showed
The last tester restarted the broker while a vehicle drove 1.2 m off its node in a drop. The parcel ended `unconfirmed` in its chute.

## Cause
The fix of [1741](1741-a-drop-was-finished-away-from-its-chute.md) counts any move while the vehicle is unheard.

## Fix
None has been tried. That fix stays, since a false `delivered` is worse.

## Test
`test_a_fork_that_makes_its_drop_unheard_has_delivered` is expected to fail.

## Cost
None, as nothing has changed.
