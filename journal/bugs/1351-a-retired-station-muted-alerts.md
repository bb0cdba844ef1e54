# 1351. A retired station muted the alerts of a chute

## How it showed
The tester of the operator's tools started a retired station, undid a chute's drain, and killed that chute. `EjectSilent` never fired.

## Cause
A stale reading is none. A retired station hears nothing more, yet went on exporting what it last knew, and the alerts take the greatest or least of all stations' gauges.

## Fix
A retired station exports no gauge of a chute or a robot.

## Test
`tests/runtime/test_gauges_when_retired.py`, which was seen to fail without the fix.

## Cost
Nothing: its page only gets shorter.

## What was tried and failed
Nothing failed.
