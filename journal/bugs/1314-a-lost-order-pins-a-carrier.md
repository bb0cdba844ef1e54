# 1314. A lost order pinned a carrier to a full chute

## How it showed
The tester of the core cut a dock link for a second at a chute's `Go`, and filled the chute meanwhile. The carrier stayed, though its other chute was free, and the task ended `unconfirmed`.

## Cause
A full chute neither repeated an order nor dropped it, so that doubt had no way out.

## Fix
A barred chute renews no hold. So once any lift would have shown, and the vehicle says that it has made none, the unloading is called off and its permit counts as unused.

If no sensor agrees, the robot may be lying. The chute stores that with the permit, and the row learns it with the release. The task can then still be delivered, but never ends `carrier_lost` or `chute_full`.
A liar gains nothing: at a chute with no sensor it could always claim a drop.

## Test
`test_a_carrier_goes_on_if_its_chute_fills_while_the_order_is_lost`, and two tests in `tests/runtime/test_interrupted_transfers.py`.

## Cost
None without that fault. The carrier waits for 19 s.

## What was tried and failed
Nothing failed.
