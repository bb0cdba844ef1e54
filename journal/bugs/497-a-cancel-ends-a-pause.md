# 497. The pilot's `cancelOrder` ended a vehicle's pause

## How it showed
A tester suspected it, and the source of vda-5050-lib bears it out: its virtual AGV ends its pause when an order is cancelled.

## Cause
The pilot cancelled an order for another aim even while the vehicle was paused. The vehicle then no longer counted as halted, and got its next order, though nobody had resumed it.

## Fix
The pilot cancels nothing while the state says `paused`.

A robot that stops or dies still sends a `cancelOrder`, since a last will can't depend on the vehicle's state, and a vehicle that is resumed must not carry out a dead robot's order. docs/hardware.md says so.

## Test
`test_a_paused_vehicles_order_is_cancelled_only_once_it_has_been_resumed` in `tests/runtime/test_vda5050.py`. It fails without the fix.

## Cost
A vehicle that is resumed follows its old order until the cancel has reached it.

## What was tried and failed
Nothing failed.
