# 1935. A ledger that says `lost` gives up a delivered parcel

## How it showed
A tester of the ledger restored a station to before a delivery, and waited before accepting the loss. The delivered parcel ended `eject_down`, `chute_full` or `no_robot`, each of which says that it was diverted from the belt.

## Cause
The fix for bug 1681 acted only at the acceptance. Until then the belt's timers ran on, and believed its old list. If only the disks showed the loss, a cancel or a redirect believed it too.

## Fix
Whatever gives a task up ends it `unconfirmed` if the lost history may have loaded it (`OverdueTracker._end`). A change of such a task gets 503. Both ask the same function as the acceptance does.

## Test
`tests/runtime/test_accepted_loss.py`.

## Cost
None on a ledger that does not say `lost`.
