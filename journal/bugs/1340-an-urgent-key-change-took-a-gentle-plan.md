# 1340. An urgent change of the radio's key left the stolen one in use

## How it showed
The tester of the operator's tools let a plain `keys rotate` end unfinished, and then ran `keys rotate --now`. That completed the gentle plan and exited with 0, and frames kept the old key. `keys revoke` did the same after an unfinished removal.

## Cause
A command may report only its own change. The two plans had the same identity, which leaves out whether the key ends at once.

## Fix
The urgency goes into the id of the new key, and so into the plan's identity. The urgent command now says that another came first, and has to be repeated.

## Test
`test_a_plan_that_ends_the_radios_key_at_once_is_told_from_one_that_does_not` in `tests/site_plan/test_link_keys.py`, which was seen to fail without the fix.

## Cost
That repeat.

## What was tried and failed
Nothing failed. Adding the field to the identity was considered, but stored plans name their predecessors by it.
