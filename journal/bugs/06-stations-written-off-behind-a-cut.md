# 06. Stations that were written off behind a cut took their tasks with them (partly fixed)

## How it showed
Four stations of six ran behind a cut, and an operator wrote them off. After the cut had healed, a task that they had saved read 404, and one that they had cancelled read `undeliverable`.

## Cause
The rows were still on their disks, but a retired station is ignored.

## Fix
A station that learns that it is retired sends its rows to each ledger's sequencer, until that has committed what it lacked (`induct/salvage.py`).
Only a damaged ledger takes any, and only from a station that was written off. [The ledger](../../docs/ledger.md#stations-that-were-written-off-and-return) has the rules.

## Test
`tests/ledger/test_salvage.py`, whose first test was expected to fail before. What is left has a test in `tests/ledger/test_open_losses.py`.

## Cost
Two new messages on the wire. `unconfirmed` can now be corrected to another outcome than `delivered`, namely to one that was committed behind the cut.
The key of a written-off station can add rows to a damaged ledger until the plan removes that station.

## What was tried and failed
These are beyond mending, since nothing crosses the cut:

- **What each side says during the cut.** The far side has a commit quorum, and sees just what it would see if the other two were dead, when it must go on. The near side sees just what it would see if
  the operator were right, when it must give the tasks outcomes. So one client can be told `cancelled` and another `unconfirmed`. Only the first was a claim about the parcel.
- **A cancel on a station that has restarted since.** Its disk doesn't say whether that was committed, or dropped and followed by a pickup. The task stays `unconfirmed`.

These were not attempted:

- A task that is older than a row which the ledger has pruned looks like one that it has pruned itself, so it is left out.
- A ledger whose replicas were all written off has no sequencer to take its rows.

## Attempt to break it
Rows were given back from mirrors that had long been off, after a pruning, after permits on the near side, after each side had retired the other, and while a near station had a new disk.
That found bugs 150, 151 and 152. A pruned task stayed pruned, and rows from an eject station, a robot or a station in service were ignored.
The first four cases of `test_salvage.py` fail without the fix. The documents still said that only a receipt corrects `unconfirmed`, and were corrected.
