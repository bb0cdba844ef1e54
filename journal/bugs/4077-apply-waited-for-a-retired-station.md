# 4077. `plan apply` waited for a retired station

## How it showed
The tester of the operator's tools retired a station as the runbook said, and then revoked a token. Every `plan apply` exited with 3, and said to start that station.

## Cause
A retired station stays in the plan until it is removed, and no message said so. The wait itself is right, since a station that runs on behind a cut would accept the old token.

## Fix
The message and the alert's remedy say to remove it.

## Test
`test_a_revocation_that_waits_for_a_station_that_is_gone_says_to_remove_it`.

## Cost
None.
