# 1646. A late order began a drop at a full or drained chute

## How it showed
The tester of the promises saw it in the code, and a test on virtual time showed it. An order that took 2.5 s renewed a lapsed hold, and the chute's next question began the drop.

## Cause
A barred chute asks about an order only once no hold can be left. It allowed 1 s for a late order, though that one's ticket is good for 3 s.

## Fix
If the order has had a ticket, the chute also waits for that to lapse.

## Test
`test_nor_does_a_hold_that_a_late_order_has_renewed_start_it`.

## Cost
A drain that meets such an order is pending for 7 s, and not for 4 s.

## What was tried and failed
Nothing failed.
