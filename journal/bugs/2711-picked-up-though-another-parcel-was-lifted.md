# 2711. A task reads `picked_up` though another parcel was lifted

The task's outcome was true, but one answer before it was not.

## How it showed
The audit's story `parcels-jump-the-line` saves a parcel and puts it first on a blind stand during a robot's first pick. The vehicle lifts it and reports its barcode.
The task that was meant then read `picked_up`, at its station and its mirrors, while its parcel stood on the stand. Promise 1 says that `picked_up` is said only once the parcel has moved.

## Cause
This is the cost that [bug 2470](2470-a-parcel-saved-during-a-pick-passed-the-barcode-check.md) names. The robot can't tell that barcode from a vehicle's own number, so it reports a load. Only the chute had the ledger look at the name.

## Fix
The vehicle's `Ended` carries its name for the load. The belt looks for that name among the parcels that it has now, or that have lately left it, and marks the pick as mistaken if it is there.
A vehicle that reads the barcode only after its pick has ended still lets the task read `picked_up`, since nothing then tells the two parcels apart.

## Test
`test_a_parcel_whose_place_a_later_one_took_never_reads_picked_up` in `tests/transfer/test_barcodes.py`.
