# 1936. A scanner that has not been read counts as a witness

## How it showed
A tester of the ledger accepted a loss while the belt's controller had been silent since the station's start. A delivered parcel read `claimed`, and then ended `no_robot`.

## Cause
A start admits each parcel of the belt's file again, and a scan shows a parcel whose admission is still queued. The acceptance took that for the scanner's word.

## Fix
`Belt.scanned` has only the parcels that a reading has shown, and only those count after a loss.

## Test
`tests/runtime/test_accepted_loss.py`.

## Cost
If a loss is accepted before the scanner has been read, the parcels on that belt end `unconfirmed`, as on a belt that has none.
