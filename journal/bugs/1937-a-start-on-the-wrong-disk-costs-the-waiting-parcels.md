# 1937. A start on the wrong disk costs the waiting parcels

## How it showed
A tester of the ledger started a lone station once on an empty disk, and then gave it the right one back. It still said `lost`, and the acceptance ended its waiting tasks `unconfirmed`. No answer was false.

## Cause
The run on the wrong disk commits rows of its own, which replace the keepers' checkpoint. The right disk lacks those, so it looks like a backup. Before the fix for bug 1681 it said `lost` too, but its parcels were carried afterwards.

## Fix
Until a proved loss is accepted, the keepers are told only of rows that a client or a robot can have acted on. Pages, and parcels that were only found on the belt, are none (`Checkpoints._matters`). The station's stamps testify to nothing new meanwhile, or a client would prove the right disk old.
A run that takes a receipt or ends a task still replaces the checkpoint, as it must.

## Test
`test_one_start_on_the_wrong_disk_costs_no_parcel_once_the_right_one_is_back`.

## Cost
None was found.
