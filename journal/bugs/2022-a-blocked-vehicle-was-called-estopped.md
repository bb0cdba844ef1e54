# 2022. A blocked vehicle was called estopped, or said to refuse its orders

## How it showed
Sixteen VDA 5050 vehicles with bodies deadlocked. `skerry status` said "16 estopped", though nobody had pressed a stop, and "refuses its orders" of vehicles that had taken every order.

## Cause
A vehicle counted as halted as soon as its protective field stopped it, and when it had stalled. A report has only one word for a halted robot. And the attempts to get a blocked vehicle moving counted as refusals, in the moment before it showed each new order.

## Fix
A vehicle that its field has kept in one place for 15 s has the fault `blocked`, and only then counts as halted. With that fault or `no_headway`, `/v1/robots` gives its activity as `blocked`. A robot that is in a line is not called blocked. Only orders that the vehicle has not shown count as refusals.

## Test
`test_status_says_that_it_is_blocked_and_where` and `test_a_blocked_vehicle_that_takes_its_orders_is_not_said_to_refuse_them` fail without the fix.

## Cost
Without `[equipment.traffic]`, others can outbid a blocked robot as a halted one only 15 s later than before. Status does not yet say who waits for whom.
