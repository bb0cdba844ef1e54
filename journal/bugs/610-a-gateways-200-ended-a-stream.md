# 610. One gateway's own 200 ended a running stream for all stations

## How it showed
A tester who attacked the fix of 603 found it, on real processes. `outcomes()` raised `Unknown` at its next survey.

## Cause
The survey raised for any answer that was not a station's.

## Fix
Such an answer counts as silence.

## Test
`test_a_gateways_200_counts_as_silence_in_a_survey` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.
