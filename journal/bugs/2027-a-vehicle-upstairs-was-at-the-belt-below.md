# 2027. A vehicle upstairs counted as being at the belt below it

## How it showed
On real processes, a vehicle stood off the upper level's tracks, 0.7 m from the x and y of a belt on the ground. It won the loading, and refused each pick, while a sound vehicle waited in the berth.

## Cause
All maps of a building have one origin. `Chart` looked for the nearest station of any map if a vehicle was off the tracks.

## Fix
Only nodes on the vehicle's own map count. A vehicle that gives no `mapId` on a layout with several maps has the fault `wrong_map`.

## Test
`test_a_vehicle_above_a_belt_is_not_at_that_belt` fails without the fix. The virtual vehicle now refuses an order that begins on another map.

## Cost
None.
