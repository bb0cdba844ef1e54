# 18. A damaged or restored belt file gave a second pickup

## How it showed
After one flipped bit in the belt's log, or a restore of `state/`, the station handed out a parcel that its own ledger had as `picked_up`.

## Cause
The station took the scan's word over the ledger's. But the stand-in belt's scan is a file, and SQLite drops the tail of a damaged log without a word.

## Fix
- A scanned parcel whose row is picked, or names a carrier, is never offered. It is taken off the belt's list. If it was not yet picked it stays in doubt, until a permit or `give_up_s` ends that.
- The stand-in belt holds each loading back (`Transfer.HELD`) until the ledger has committed the carrier. So no `Go` is ever sent that the mirrors could be unaware of.
- A parcel with no row, on a ledger that has pruned rows, may have been carried long ago. On such a belt it ends `unconfirmed`, and is not loaded.

Only an emulated belt says no `HELD`, and waits for no mirror ([bug 83](83-no-sensor-and-no-belt.md)). A site's only station has no mirror: see [bug 79](79-a-lone-station-restored-whole.md).

## Test
In `tests/runtime/test_transfers.py`: `test_a_restored_belt_file_and_disk_give_no_second_pickup`, and `test_a_belt_file_from_before_the_oldest_row_gives_no_second_pickup`.
Each of the three rules was taken out in turn, and one of them failed. `test_the_outcome_is_true` has old and empty belt files at every moment.

The planted bug `trust_the_ledger_and_not_the_belt` in `tests/induct/test_exploration.py` was no longer caught, since it left the row marked as picked, which now stops the second handover. It now leaves the row alone.

## Cost
With the stand-in belt, each loading waits for one commit, and a station whose ledger can't commit loads nothing. One parcel is tied to a robot meanwhile, and ends `unconfirmed` if that robot never comes back.

## What was tried and failed
Checking only `picked` leaves the whole lift open, since a row is now marked only at its end. Naming the carrier without waiting for the commit gave a second pickup at a station that was cut off and then restored.

## Attempt to break it
The pairs of faults of [bug 12](12-delivered-but-still-on-the-robot.md) gave no second pickup. A forgotten loading ended `unconfirmed` without need: [bug 119](119-a-belts-file-forgets-a-loading.md).
