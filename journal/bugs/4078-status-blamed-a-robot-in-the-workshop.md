# 4078. Status blamed a robot in the workshop

## How it showed
The tester of a shift carried a vehicle away and marked its robot. Status said that it blocked a queue 10 m from its last place.

## Cause
Any silent robot was blamed for those that were held up within 15 cells.

## Fix
Stations list the marked robots. Such a robot is blamed only by one that waits at its very place.

## Test
`test_a_robot_that_is_marked_as_switched_off_is_blamed_only_by_one_that_waits_at_its_place`.

## Cost
One more field in `GET /v1/robots`.
