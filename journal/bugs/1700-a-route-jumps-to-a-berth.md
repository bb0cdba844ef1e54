# 1700. A robot in a line sends its vehicle a route with a gap

## How it showed
A fixer's campaign found it, in 1 of 546 fresh seeds with solid robots. In seed 30,170,300, a robot's process ended with "sent from cell 1 to 74, which is no move".

## Cause
A robot in a line whose next cell is a taken berth turns to a free one. That rule took for granted that it stands at the head, which touches every berth.
But a line can bend round a berth, and a robot that passes a dead one at the head may try that berth from further back.

## Fix
Its way to the free berth leads along the rest of the line. From the head, that is the same single move as before.

## Test
`test_a_robot_that_is_blocked_by_a_berth_beside_the_line_jumps_to_no_other` fails without the fix. The seed passes.

## Cost
None. No route that a vehicle could drive has changed, unless a place behind the head touches two berths.
