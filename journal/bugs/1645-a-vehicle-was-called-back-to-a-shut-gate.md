# 1645. A vehicle that was called back dropped at a shut gate

## How it showed
It was a tester's lead. The order to drop was lost, the chute's gate then shut, and the repeated order began the drop all the same.

## Cause
No drop may begin at a gate that is not clear. The station asked its gate only before the first order.

## Fix
It also asks before it renews a hold that has lapsed. A belt can't do the same, since it is not clear while it presents a parcel.

## Test
`test_a_vehicle_that_is_called_back_begins_no_drop_while_its_gate_is_shut`.

## Cost
The unloading stays in doubt while the gate is shut, and ends `unconfirmed` if that outlasts its carrier's lease.

## What was tried and failed
Nothing failed.
