# 119. A loading that the belt's file has forgotten ends `unconfirmed`, though its vehicle knows

## How it showed
On the fake site, a station was killed after it had committed a loading's carrier and before its first `Go`, and came back with an old or empty `.belt` file. The parcel stayed on the belt, and its task ended `unconfirmed` while the vehicle ran.

## Cause
The ledger had the carrier, but only the belt's file had the hold. Without that the station couldn't ask the vehicle, and a new hold could give a second pickup.

## Fix
A loading's hold is named after its task. A station whose scan shows a parcel that has a carrier takes the loading up again (`Belt.resume`), and asks that vehicle as before. It gets no new hold, so a vehicle that has lost its own record stays silent.

## Test
`test_a_loading_that_the_belts_file_has_forgotten_is_still_done` in `tests/runtime/test_transfers_with_two_faults.py`. It fails without the fix.

## Cost
The belt's port has one more method.

## What was tried and failed
Nothing failed.

## Attempt to break it
The named holds gave [236](236-a-hold-that-is-asked-for-again.md). A barcode that comes again has another id, and so another hold. Random stories with old belt files, redirects, cancels and cuts gave no second pickup.
