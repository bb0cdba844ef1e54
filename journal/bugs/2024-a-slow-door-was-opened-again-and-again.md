# 2024. A slow door was opened again and again

## How it showed
On real processes, a node's required `openDoor` ran for 15 s. The order was cancelled as the action finished, and the door was opened six times. With `[equipment.traffic]` the vehicle never passed. A ride of 40 s in an elevator was cancelled too.

## Cause
Only a RUNNING action excused a vehicle that stood, and only while it lasted. So when it finished, the vehicle had already stood for too long. With traffic, the driver also took the next cell for occupied, and the navigator took the wait for a jam.

## Fix
`Order.is_at_a_door` says whether the layout keeps the vehicle waiting: in any action of the layout that has begun, or on an edge to another map. The time for which it has stood begins anew when that ends. Meanwhile the driver sees no obstacle, and `VehicleState.is_at_a_door` makes the navigator wait. A door that never opens gets a new order after two minutes, and each further attempt has two minutes more.

## Test
`test_a_slow_door_is_opened_once`, `test_a_door_that_takes_minutes_is_passed_in_the_end`, `test_a_ride_in_an_elevator_is_not_cancelled` and `test_a_solid_robot_takes_neither_for_a_jam` fail without the fix.

## Cost
None was seen. Bids and the allowances for a trip still know nothing of the time that a door takes.

## What was tried and failed
The navigator's part seemed needless at first, since it leaves no jam on a single track. On a lattice of tracks 1 m apart, it gave a door up after 46 s.
