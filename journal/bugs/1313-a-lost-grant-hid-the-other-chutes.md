# 1313. A lost `Grant` hid a task's other chutes

## How it showed
The tester of the core lost the grant of a pickup, and then cut that parcel's chute from the wire. The carrier never asked at its other chute, and the task ended `unconfirmed`.

## Cause
That of [bug 1146](1146-a-redirect-that-never-reached-its-carrier.md): a robot left a chute that was cut off only if it knew of another.

## Fix
It always leaves to ask. Without the grant it does so after 60 s, in place of 10.

## Test
`test_a_carrier_that_knows_of_no_other_chute_still_leaves_one_that_is_cut_off` in `tests/induct/test_changing_chutes.py` fails without the fix.

## Cost
That of bug 1146.

## What was tried and failed
Nothing failed.
