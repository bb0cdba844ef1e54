# 4471. One robot's broken lift had sound parcels diverted

## Who found it
The tester of chutes.

## How it showed
A vehicle could not drop. While its sound chute called that drop off, a first-in, first-out belt diverted two other parcels as `chute_full`.

## Cause
A chute leaves a call-off and a first rest out of its `blocked_s`, so that they give no parcel up ([the design](../4450-one-rule-for-a-blocked-chute.md)). The belt did not read that, and went by how long it had seen the chute blocked.

## Fix
If a chute has a fault, `ChuteStates.confirm_blocked` also needs the chute's own count to have reached `blocked_head_s`.

## Test
`test_one_robot_s_failed_drop_diverts_no_head` in tests/induct/test_chutes_with_faults.py, which was seen to fail without the fix.

## Cost
The belt stands behind its head for the call-off, which takes about 30 s, or for a first rest of two minutes. If the chute really is broken, heads are diverted only once a trial has failed.
