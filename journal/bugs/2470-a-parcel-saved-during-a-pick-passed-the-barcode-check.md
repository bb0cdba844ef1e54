# 2470. A parcel that was saved during a pick passed the barcode check

## How it showed
On real processes, a parcel was saved and put in front of a blind stand's head 0.3 s after the pick had been ordered. The vehicle reported that parcel's barcode, and the task still read `delivered`.

## Cause
A vehicle's name for its load may be its own number, so it counted as a barcode only if the order to pick had listed it, or the vehicle had reported a right one since its robot started. That order was older than the parcel, and the pick was the robot's first.

## Fix
The robot passes a name that is not its label's barcode to the chute, and the chute to the ledger. A replica grants no permit if a task with that barcode was saved after the carrier's own. A mirror first asks a read quorum, since it may have missed that task.

## Test
`test_so_does_a_parcel_that_was_saved_after_the_pick_had_been_ordered` in `tests/transfer/test_barcodes.py`, with the belt's station up and down.

## Cost
The task still read `picked_up` until its carrier reached the chute (bug 2711). A mirror makes one more round trip for a vehicle that names its loads in its own way.

## What was tried and failed
Two other fixes were only reasoned through. Bringing the order's list up to date fails if the dock link is cut meanwhile. Looking for the name among all the ledger's tasks would reject every parcel of a vehicle whose counter runs through the site's old barcodes.
