# 1665. A robot's rival that had added an induct station could not be joined

## How it showed
The tester of the operator's tools gave such a plan to the robots alone. Every join exited with 1, because the stations could not retire a station that they had never had.

## Cause
A plan that no station runs says nothing of their ledgers. The review took the stations to retire from all rivals alike.

## Fix
It takes them only from the plans that are not set aside.

## Test
`test_a_station_that_only_a_robot_s_rival_has_need_not_be_retired`.

## Cost
None.
