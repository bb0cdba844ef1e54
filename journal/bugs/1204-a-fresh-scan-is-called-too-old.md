# 1204. A fresh scan is called too old

The false answer is fixed. The refusal is [open](../../docs/known-issues.md).

## How it showed
The tester of the ledger ended 262,400 tasks at one station within a day. A new barcode that was scanned just then got 410 and "scan it again", which a client takes to mean that an earlier try was saved.

## Cause
A scanner's clock may be a day ahead, and the tombstones were taken to last longer than that.

## Fix
Where a new scan would be refused too, the answer is 503, and says that the station can't tell, and why.

## What is left to try
To save the task, the station must rule out a repeat from a scanner whose clock is ahead. The header could keep the greatest lead of any `scanned_at` that was saved, in place of the day. That was not built. Ledgers of earlier releases have no such record.

## Test
`tests/induct/test_scans_at_a_busy_station.py`.

## Cost
Nothing, since only a refusal has changed.
