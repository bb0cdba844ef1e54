# 120. A redirected parcel was loaded with its old label

## How it showed
On the fake site, a write of the belt's file failed but reached the disk, and later writes failed. A client redirected the parcel, and the station was restarted. The parcel went to the old eject station's reject lane, and its task ended `carrier_lost`.

## Cause
The restarted belt found the order of a loading that the station had taken for refused, and carried it out with the label of that time.

## Fix
When the ledger has committed the carrier of a held loading, the belt is given the label that the ledger has.

## Test
`test_a_parcel_that_is_redirected_while_the_belts_file_fails_gets_the_new_label` in `tests/runtime/test_transfers_with_two_faults.py`. It fails without the fix.

## Cost
None.

## What was tried and failed
Nothing else was tried.

## Attempt to break it
Eighteen runs on the fake site restarted the station a second time, up to 2 s after the first, in half of them with the belt's file still failing. The parcel reached its new chute each time.
The belt's file was also put back to before a redirect, at each moment of the loading. The parcel reached its new chute.
