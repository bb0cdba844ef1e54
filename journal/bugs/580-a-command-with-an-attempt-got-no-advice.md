# 580. A command that named the attempt and not the station got no advice for its repeat

## How it showed
Two testers found it, on real processes, as they attacked the fix of 545. `skerry cancel TOTE --attempt 1` could read nothing, and exited with 3. The tote came again at another station, and the same command then cancelled that task.

## Cause
The advice was given only if the attempt was left out.

## Fix
It is given if the station or the attempt is left out. As in 545, a command that is repeated against that advice still means whatever task the barcode then has.

## Test
`test_a_command_that_names_only_the_attempt_is_asked_for_the_station_too` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.
