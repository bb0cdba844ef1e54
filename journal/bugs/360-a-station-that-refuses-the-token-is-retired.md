# 360. `skerry retire` retired a running station whose API answered 401

## How it showed
The tester of clients and connectors found it, on real processes. The station was cut from the wire, and so had not heard of the operator's new token.

## Cause
The client took a station for alive only if its answer had a phase.

## Fix
A 401 from its address ends the command too.

## Test
`test_a_station_that_refuses_the_token_is_not_retired_as_dead` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
Testers then showed that `plan apply` retired a station without asking its API at all. Both commands now take one path (`test_a_change_of_plan_retires_no_station_whose_api_answers`).
