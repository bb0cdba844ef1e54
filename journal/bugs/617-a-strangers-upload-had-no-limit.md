# 617. A stranger's upload could fill the memory of the test bed's coordinator

## How it showed
A tester who attacked the fix of 614 found it, on real processes. With no token, 1,000 MB that were sent took as much memory. Stations were not affected.

## Cause
That fix lifted the limits by the path alone.

## Fix
The connection lifts them only if the request has the run's token.

## Test
`test_but_a_strangers_upload_is_cut_off` in `tests/process/test_fleet.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.
