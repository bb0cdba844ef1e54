# 2026. A vehicle that charged in a berth was never told to lift

## How it showed
On real processes, a pad in a berth charged the vehicle by itself. It got only drives to nowhere, and after 60 s its robot gave the lift up.

## Cause
No lift was ordered while `charging` was true, since many vehicles refuse an order then. A drive was sent first, to end the charging.

## Fix
A vehicle that has finished such a drive and still charges has shown that it works while it charges. It then gets its lifts at once, and away from the map's chargers no order waits for `stopCharging`.

## Test
`test_a_vehicle_that_charges_in_its_berths_waits_for_that_to_stop_only_once` fails without the fix. The habit `ChargesWheneverItStands` also takes part in the stories with mixed habits and faults.

## Cost
The first lift after each start of the robot takes one more order, and up to 10 s more.
