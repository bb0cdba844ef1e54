# 1594. A rival was listed after its robots had caught up

The tester of the plan's checks found it, on real processes. Two robots came back with an old rival, and took the site's plan unaided. `skerry status` went on listing the rival.

## Cause
Only five minutes of silence made a station forget a rival.

## Fix
A station also forgets it when the last node that it heard with it announces another plan. If a second node still holds it, it is found again.

## Test
`test_a_rival_is_forgotten_once_its_robot_has_the_site_s_plan`.

## Cost
While a station knows of a rival, it decodes every stamp that it hears.
