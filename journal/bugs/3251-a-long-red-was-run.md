# 3251. A robot that had waited through a long red ran it

## How it showed
On the cross of [bug 2032](2032-crossing-of-two-way-corridors.md), about four robots in each 900 s entered on red. Each met a file head on, and cost it a green.

## Cause
A robot ignored a door's light if nobody had held it up for two minutes. A red can last for longer than that, and a robot that parks through it is held up by nobody.

## Fix
It heeds the light if it has been held up on this trip, or within four periods before it.

## Test
`test_a_robot_that_has_parked_through_a_long_red_still_heeds_the_light`.

## Cost
On a floor that has just become empty, a robot waits at lights for some minutes longer.
