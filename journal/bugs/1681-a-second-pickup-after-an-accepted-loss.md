# 1681. A second pickup after an accepted loss

## How it showed
The ledger's fixer ran the audit's story `lone-station-restored`. Once the loss was accepted, a parcel on its way read `waiting`, and a second pickup was ordered.

## Cause
A ledger that has lost its tail can't know that an open task was not granted, and a belt's list may be just as old. The station withheld such tasks only until the loss was accepted.
Ledgers of any size did the same, and so did one that had adopted the parcel from an old list. One whose loss showed only in its disks did not even wait for the acceptance.

## Fix
Before an acceptance is written, each old or adopted task that has no pickup is committed as `unconfirmed`, unless a scanner shows its parcel (`unaccounted_for` in `induct/loading/belt_list.py`).
Its token stays valid, so a receipt corrects it. Until then a belt with no scanner offers nothing, and a loading from the old list is not resumed.
A sealed ledger already ended all its open tasks, and a retired station's ledger loads nothing.

The text of promise 1 changed with this. It listed the cases of `unconfirmed`, and this one was not among them. A station that can't know whether a parcel has left must either load it again or say so, and promise 2 rules out the first.
The audit's check C14 was left as it is, and fails in `lone-station-restored`. Bugs [1932](1932-one-scan-decides-at-an-accepted-loss.md) and [1933](1933-a-retired-ledgers-parcel-reads-waiting.md) were gaps in this fix.

## Test
`tests/runtime/test_accepted_loss.py`.

## Cost
With no scanner, every parcel that waits at such a loss has to be submitted again, which is at most one belt's queue. An empty ledger has lost its tokens, so a parcel on its way still goes to the reject lane.

## What was tried and failed
Ending the tasks as soon as the loss is found was dropped on paper. It would divert the parcels of an operator who has only put in the wrong disk.

## Tests that it outdated
Two tests of bugs 496 and 609 in `tests/induct/test_handover.py` had a lone station with an empty ledger and no scanner offer the parcels of its belt's list, which is this bug.
They failed with the fix, and CI refused it for that. Their station now has a scanner that shows the parcels in another order, and their assertions are the same. A third test has the belt with no scanner.
