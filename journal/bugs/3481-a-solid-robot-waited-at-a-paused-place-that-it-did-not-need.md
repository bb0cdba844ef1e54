# 3481. A solid robot waited at a paused place that it had no need to enter

Pauses are new in 0.5.0, so it was never released.

## How it showed
On a floor of 64 by 30 cells with 40 solid robots, the half that has no station was paused. In each of four runs, one or two carriers stood at its edge until the run ended, over ten minutes later. Their tasks stayed open.

## Cause
1. A robot that had to keep out of the way chose its cell with no regard to pauses. An unused part of the floor has most of the parking and of the quiet road. A halted robot takes no further step of its manoeuvre, so it never chose again.
2. A paused cell cost a route only two steps more. A route that cut a place's corner was cheaper than one that turned before it.
3. A robot that was on its way to a station kept its route at the edge. Its lane may also have led nowhere but into the place, which was not traced.

## Fix
1. `Driver.ways_out` offers no cell in a paused place or behind one. A robot that stands at the edge of one chooses its cell again.
2. A paused cell costs twenty steps.
3. Any robot at the edge plans its route again, and may drive against a lane, as one that is shut in may.

With the first alone, one of two runs still left a carrier at the edge. With the first two, one of two did. With all three, neither of two did.

## Test
`test_a_carrier_does_not_wait_at_a_paused_place_for_a_parking_cell_in_it` for the first, and `test_a_solid_robot_beside_a_paused_place_does_not_turn_round_by_way_of_it` for the second. No story with one robot was found that needs the third.
