# 1314. A lost order pinned a carrier to a full chute

## How it showed
The tester of the core cut a dock link for a second at a chute's `Go`, and filled the chute meanwhile. The carrier stayed, though its other chute was free, and the task ended `unconfirmed`.

## Cause
A full chute neither repeats an order nor dropped it, so that doubt had no way out.

## Fix
A barred chute renews no hold. So once any lift would have shown, the vehicle says that it has made none, and the chute's sensor agrees, the unloading is called off and its permit counts as unused.
Without a sensor the doubt stays, since a robot's word alone must not free a permit.

## Test
`test_a_carrier_goes_on_if_its_chute_fills_while_the_order_is_lost`.

## Cost
None without that fault. The carrier waits for 19 s.

## What was tried and failed
Nothing failed.
