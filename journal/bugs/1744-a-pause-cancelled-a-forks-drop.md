# 1744. A pause cancelled a fork vehicle's drop

## How it showed
The tester of the transfer fixes paused a vehicle for 0.5 s while its drop had taken it 1.2 m off its node. The parcel ended `unconfirmed` in its chute.

## Cause
The fix of [1741](1741-a-drop-was-finished-away-from-its-chute.md) asked whether the vehicle was held off its cell, and not whether it had moved meanwhile.

## Fix
It must have moved by over 0.3 m while it was held or unheard.

## Test
`test_a_fork_that_is_only_stopped_off_its_cell_goes_on_with_its_drop`, which fails without the fix.

## Cost
None. A fork that moves by itself while it is unheard still counts as pushed ([1745](1745-a-fork-that-drops-unheard.md)).
