# 216. A late copy with no stamp saves a forgotten task again

## How it showed
In fuzz seed 200003121, with `retention_s = 30`, a task was read as `delivered` at 7 s. A bare copy of its submission arrived at 159 s, was saved, and was picked up a second time.

## Cause
A bare submission is taken for new unless its barcode has a row or a refusal. Refusals are kept for ten minutes at least, but a row may be pruned sooner:
after `retention_s`, or when the ledger is nearly at its bound. It is [34](34-a-repeat-after-the-retention-time.md), with the network in place of a client that repeats. A stamped copy gets 412.

## Fix
A row is pruned within ten minutes of its outcome only once its barcode and attempt are committed as a refusal.

## Test
`test_a_bare_copy_needs_a_stamp` in `tests/induct/test_late_copies_of_forgotten_tasks.py`, which fails without the fix.

## Cost
Such a pruning takes one more write for each row, and a second longer. A bare submission of that same attempt then gets 428.

## What was tried and failed
Nothing failed. Asking a stamp of every submission after such a pruning would end first submissions by plain `curl` on those sites.
