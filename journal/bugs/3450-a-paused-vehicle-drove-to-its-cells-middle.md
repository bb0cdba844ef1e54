# 3450. A paused vehicle drove to the middle of its cell

## How it showed
In the audit's story `long-pauses`, a VDA 5050 vehicle had stood between two cells for 92 s of a fleet's pause. When a place was paused as well, it drove 0.3 m.

## Cause
The second pause took its robot's goal away, and a robot with no goal heads for the cell that it is on. A pause let any such goal through, so that a vehicle would keep its berth.

## Fix
A pause lets that goal through only if the vehicle already has it.

## Test
`tests/fleet_orders/test_paused_chassis.py`.

## Cost
A robot that restarts during a pause gets its berth or its charger back only at the resume.
