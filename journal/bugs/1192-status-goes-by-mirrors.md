# 1192. Status goes by mirrors

## How it showed

The tester of the operator's tools found it. With the only induct station down, `skerry status` said that running robots may be dead.

## Cause

Silence counts only at a station that could have heard the node. Mirrors have no radio, but counted as listeners.

## Fix

Only induct stations count for a robot's silence.

## Test

`test_a_mirror_has_no_radio_and_so_finds_no_robot_silent` in `tests/client/test_status_poller.py`.

## Cost

None.

## What was tried and failed

Nothing.
