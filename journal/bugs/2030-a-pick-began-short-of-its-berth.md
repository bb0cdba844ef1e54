# 2030. A pick began short of its berth

## How it showed
It was seen once among sixteen vehicles with bodies. A scanner stopped one 0.47 m short of its berth. Its robot began a pick, and sent no order or cancel for 210 s.

## Cause
After the drive was cancelled, the vehicle stood in the berth's cell, which counted as its arrival. The order of the pick included the rest of the way, and a lift that is under way is never cancelled for standing still.

## Fix
A vehicle has arrived only if it is within 0.15 m of the node, or stands where it reported that node as the last of its order. Until then it gets the usual further orders, and its robot agrees to no transfer and can lead it away. A vehicle that charges on a charger has arrived too.

## Test
`test_a_vehicle_that_is_stopped_short_of_its_berth_has_not_arrived` fails without the fix.

## Cost
A vehicle that ends its drives over 0.15 m from their nodes gets one more order after a restart of its robot.

## What was tried and failed
A vehicle that had rolled 0.2 m past its node on a one-way track was sent round the whole ring. Sending it straight back would leave the layout's edges on every such drive. So that vehicle counts as having arrived, and only the order of a lift takes it back, as before.
