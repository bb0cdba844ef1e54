# 1204. A fresh scan is called too old

## How it showed
The tester of the ledger ended 262,400 tasks at one station within a day. A new barcode that was scanned just then got 410 and "scan it again", which a client takes to mean that an earlier try was saved.

## Cause
A scanner's clock may be a day ahead, and the tombstones were taken to last longer than that.

## Fix
The header keeps a bound on how far ahead any saved `scanned_at` was, and a recent scan is held against that in place of the day (`ledger/forgotten_tasks.py`). A greater lead is written together with its task.
The day still holds for tasks that an earlier release or another volume saved, or whose station's clock has been set back since. Where a new scan would be refused too, the answer is 503 and not 410.

## Test
`test_a_parcel_that_was_scanned_just_now_is_saved` in `tests/induct/test_bounds_keep_answers_true.py`, `tests/induct/test_scans_at_a_busy_station.py` and `tests/ledger/test_forgotten_tasks.py`.

## Cost
Three numbers in the header, which take 3 to 15 bytes.

## What was tried and failed
The first fix only turned the 410 into a 503, which left the station refusing every scan for a day.
Committing a greater lead before its task got the rest of that task's batch refused (bug 1546). And adding the lead to tasks that 0.2.0 had pruned let one fast scanner shut the others out after an upgrade (bug 1544). The tester of the answers found both.
