# 490. `status()` said that nothing was wrong if only its request for the floor failed

## How it showed
A tester suspected it from reading the code, and the test below showed it with scripted stations.

## Cause
Without the floor it knows of no robot or eject station, and so listed none as silent.

## Fix
The station that failed to give the first floor is listed as down, as it is if any other request fails.

## Test
`test_it_is_a_problem_if_nobody_could_be_checked_for_want_of_the_floor` in `tests/client/test_status_poller.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.
