# 344. A redirect that had taken effect got 409 when it was repeated

## How it showed
The tester of clients and connectors found it, on real processes. Its answer was lost, the carrier died, and the repeat was refused though the task named the new chute.

## Cause
A repeat got 200 only for a list of outcomes, which lacked `carrier_lost` and `unconfirmed`.

## Fix
A route that a redirect has written gets 200 however the task has ended.

## Test
`test_a_repeated_redirect_is_not_refused_because_the_carrier_has_been_lost_since` in `tests/induct/test_rival_changes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester read it, and ran the first tester's script again. Nothing was found.
