# 1625. A revocation builds on the folder's rival (open)

## How it showed
The tester of the plan's fixes ran `keys revoke` from a folder that held a rival, after the stations had revoked another robot. It exited with 2, and named a wrong remedy.

## Cause
The key commands take the first of the newest plans, which is the folder's.

## Fix
None has been tried. They should build on the stations' plan.

## Test
`test_the_radio_key_can_be_ended_from_that_folder` is expected to fail.

## Cost
None.
