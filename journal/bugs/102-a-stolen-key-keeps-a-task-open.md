# 102. A stolen key keeps a task open for as long as it speaks

## How it showed
On the fake site, a lost parcel's task stayed `picked_up` for 900 s while another robot said `Arrived` with its label each second. So did one whose eject station sent only pings.

## Cause
An eject station reports a parcel as present whichever robot claims to have it, and each such report renews the ledger's wait. Any message from an eject station ends its silence, though it answers no question.

## Fix
Only in part. Since bug 46, such reports renew the wait for `standstill_max_s` at most, which is longer than the test allows. The eject station's silence still needs a bound that no ping resets.

## Test
Two tests in `tests/net/test_stolen_keys.py` are expected to fail.

## Cost
None.

## What was tried and failed
Nothing was tried. Naming the robot in the report would mend only a part: a thief can hold up its own parcel in the same way.
