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

## What was left
A pause that came between that check and the plan's arrival still ended with the name. From protocol level 2 on, a plan keeps the places that it has lost, as it does labels. Such a place takes no new order, but its pause holds until it is resumed. Places and former places are 256 at most, and the oldest give way.
Refusing pauses during a vote was dropped on paper, since an abandoned vote would then bar them.
The test is `test_a_pause_that_comes_after_the_check_outlasts_its_place_s_name`.
