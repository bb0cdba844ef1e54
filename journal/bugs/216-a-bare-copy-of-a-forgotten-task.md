# 216. A late copy with no stamp saves a forgotten task again

This bug is open.

## How it showed
In fuzz seed 200003121, with `retention_s = 30`, a task was read as `delivered` at 7 s. A bare copy of its submission arrived at 159 s, was saved, and was picked up a second time.

## Cause
A bare submission is taken for new unless its barcode has a row or a refusal. Refusals are kept for ten minutes at least, but a row may be pruned sooner:
after `retention_s`, or when the ledger is nearly at its bound. It is [34](34-a-repeat-after-the-retention-time.md), with the network in place of a client that repeats. A stamped copy gets 412.

## Fix
None yet. A row that is pruned within ten minutes of its outcome could first have its barcode saved as a refusal.

## Test
`test_a_bare_copy_needs_a_stamp` in `tests/induct/test_late_copies_of_forgotten_tasks.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
No fix was tried. Asking a stamp of every submission after such a pruning would end first submissions by plain `curl` on those sites.
