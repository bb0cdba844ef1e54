# 3202. Renaming a place ended its pause

## How it showed
A plan that renamed or removed a paused place set its robots going, and only the manual warned of that.

## Cause
An order names its place by a hash of the name, and nodes drop orders about places that their plan lacks.

## Fix
A change of the plan that takes a place's name away first asks the stations for their pauses. It is refused if any has that place paused, or if none says. `--accept paused:NAME` overrules that.

Carrying the pause over to the new name was dropped on paper. A plan doesn't say which name replaces which, and a robot with the old plan and one with the new would have to follow different orders.

## Test
`test_a_place_keeps_its_name_until_it_is_resumed` in `tests/console/test_fleet_control.py`.

## What is left
A pause that is given in the seconds between that check and the plan's arrival ends with the name.
