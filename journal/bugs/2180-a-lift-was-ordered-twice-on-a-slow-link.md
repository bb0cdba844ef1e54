# 2180. A lift was ordered twice while its first order was on its way

## How it showed
It was found by looking for other timeouts that counted as proof, and shown on virtual time. A vehicle forgets each order that has ended, and lists no `stateRequest`. Its states come at once, but its orders 12 s late. It carried out one lift twice.

## Cause
A vehicle was taken to have read an order after 2 s, or 10 s if it echoes requests. If it then showed no order at all, and its load had not changed, the lift was ordered again under a new id.

## Fix
A lift gets a second order only once the vehicle has shown the first, or something that was sent after it. After 35 s without that, the lift is in doubt.

## Test
`test_a_pick_whose_order_may_still_be_on_its_way_is_not_ordered_again` fails without the fix.

## Cost
If a vehicle that forgets its orders and lists no instant action loses the order of a lift, that task ends `unconfirmed`.
