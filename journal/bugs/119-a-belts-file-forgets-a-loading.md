# 119. A loading that the belt's file has forgotten ends `unconfirmed`, though its vehicle knows

This bug is open.

## How it showed
On the fake site, a station was killed after it had committed a loading's carrier and before its first `Go`, and came back with an old or empty `.belt` file. The parcel stayed on the belt, and its task ended `unconfirmed` while the vehicle ran.

## Cause
The ledger has the carrier, but only the belt's file has the hold. Without that the station can't ask the vehicle, and a new hold could give a second pickup.

## Fix
None yet. The hold could be named by the pickup token, which the ledger can work out again. The belt's port would then need a way to take an order up from the ledger.

## Test
`test_a_loading_that_the_belts_file_has_forgotten_is_still_done` in `tests/runtime/test_transfers_with_two_faults.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
No fix was tried.
