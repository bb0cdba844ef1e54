# 1150. A drop that was never ordered was in doubt

## How it showed
The tester of the chutes switched a chute's controller off just before a carrier came. The carrier stayed, though its other chute was free, and the task ended `unconfirmed`.

## Cause
The chute told its station of an order before its driver was ready, and so before any `Go` was sent. Nothing ended that doubt.

## Fix
A chute opens its gate first, and reports an order only in the step in which it sends the `Go`. Until then the carrier's visit goes on, so it is sent elsewhere once the chute counts as full.

## Test
`test_a_carrier_goes_on_if_its_chutes_driver_fails_just_before_the_order`.

## Cost
None: the `Go` waited for the driver before, too.

## What was tried and failed
Nothing failed.
