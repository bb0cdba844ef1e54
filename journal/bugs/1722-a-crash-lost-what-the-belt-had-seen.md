# 1722. A crash lost what the belt had seen

## How it showed
A campaign found it, with seeds 100745433 and 140744251 at commit 5e405653. A station crashed 8 and 24 ms after a pick had ended, and kept its disks. The vehicles had no load sensor.
One task ended `unconfirmed` in its chute, and the other `unconfirmed` in place of `carrier_lost`.
Fuzz seed 140868055 showed it too. That fails at commit 0f7eed89, and passes there with the commit of this fix applied.

## Cause
The belt's file ends a loading before the ledger records the pickup. Only the ledger's write had the sensor's evidence, and a restarted belt reads no sensor about a loading that has ended.

## Fix
The entry that ends the loading has the evidence too, and a station that infers a pickup from that entry copies it to the row.

## Test
Both cases of `tests/transfer/test_a_crash_after_a_pick.py` fail without the fix.

## Cost
One byte in each entry of the belt's file. An earlier release's entries have no evidence.

## What was tried and failed
Nothing failed. A row that already reads as picked at the restart is not looked at again.
