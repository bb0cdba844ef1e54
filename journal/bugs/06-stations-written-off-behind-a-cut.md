# 06. Stations that were written off behind a cut took their tasks with them (partly fixed)

## How it showed
Four stations of six ran behind a cut, and an operator wrote them off. After the cut had healed, a task that they had saved read 404, and one that they had cancelled read `undeliverable`.

## Cause
The rows were still on their disks, but a retired station is ignored.

## Fix
A station that learns that it is retired sends its rows to each ledger's sequencer, until that has committed what it lacked (`induct/salvage.py`).
Only a damaged ledger takes any, and only from a station that was written off. [The ledger](../3101-the-ledger-in-full.md#stations-that-were-written-off-and-return) has the rules.

A task that was older than a pruned row looked like one that had been pruned. Now a retired station's ledger with a gap is never pruned.
A ledger whose replicas were all written off had no sequencer. Now the station that the plan puts first forms a generation for it, as for any stranded ledger: with every station in service, and marked as `lost`.

## Test
`tests/ledger/test_salvage.py`, whose first test was expected to fail before. `test_a_task_is_taken_back_however_long_the_cut_has_lasted` and `test_a_ledger_whose_replicas_were_all_written_off_is_taken_back` were seen to fail without those two rules. What is left has a test in `tests/ledger/test_open_losses.py`.

## Cost
Two new messages on the wire. `unconfirmed` can now be corrected to another outcome than `delivered`, namely to one that was committed behind the cut.
The key of a written-off station can add rows to a damaged ledger until the plan removes that station.
A retired station's ledger with a gap keeps its rows for good.

## What was tried and failed
These are beyond mending, since nothing crosses the cut:

- **What each side says during the cut.** The far side has a commit quorum, and sees just what it would see if the other two were dead, when it must go on. The near side sees just what it would see if
  the operator were right, when it must give the tasks outcomes. So one client can be told `cancelled` and another `unconfirmed`. Only the first was a claim about the parcel.
- **A cancel on a station that has restarted since.** Its disk doesn't say whether that was committed, or dropped and followed by a pickup. The task stays `unconfirmed`.

A ledger that knows of a gap says "unknown" (503) for every id that it lacks, and says 404 only after an operator's second word, `accept-loss`. It can't tell a lost id from one that never was.
To go on with 503 would leave a search for any id at all open for good, so the 404 stays, and its detail now says that the task may have been lost.

A grown site's first station was restored to when it stood alone, and both its mirrors were written off. It answered 404, which is mended as [262](262-nobody-is-left-to-vouch-for-old-disks.md).

## Attempt to break it
Rows were given back from mirrors that had long been off, after a pruning, after permits on the near side, after each side had retired the other, and while a near station had a new disk.
That found bugs 150, 151 and 152. A pruned task stayed pruned, and rows from an eject station, a robot or a station in service were ignored.
The first four cases of `test_salvage.py` fail without the fix. The documents still said that only a receipt corrects `unconfirmed`, and were corrected.

A second attempt wrote off four to six stations of seven to twelve, and then cut, healed, restarted and replaced disks at random on a lossy wire, in some 200 stories. That and reading found [261](261-the-written-off-outrank-the-true-ledger.md), [263](263-a-new-disk-works-with-the-written-off.md) and [265](265-the-mark-of-a-loss-is-lost.md).
