# 1937. A start on the wrong disk costs the waiting parcels (open)

## How it showed
A tester of the ledger started a lone station once on an empty disk, and then gave it the right one back. It still said `lost`, and the acceptance ended its waiting tasks `unconfirmed`. No answer was false.

## Cause
The run on the wrong disk commits rows of its own, which replace the keepers' checkpoint. The right disk lacks those, so it looks like a backup. Before the fix for bug 1681 it said `lost` too, but its parcels were carried afterwards.

## Fix
None has been tried, for lack of time. That run may have told outcomes and taken receipts, so the keepers can't simply ignore it. Its checkpoint would have to say that it has loaded nothing.

## Test
`test_one_start_on_the_wrong_disk_costs_no_parcel_once_the_right_one_is_back` is expected to fail.

## Cost
None, as nothing has changed.

## Why it stays
This one could be fixed, but not by a small change. The keepers hold one checkpoint for each ledger, and that of the wrong disk has replaced the only proof that the right disk lacks nothing. They would have to keep the last checkpoint from before any loss as well, and know that no later run has loaded or ended a task.
Without that, the right disk looks like a backup from before a pickup, and loading its parcels could order a second one.
