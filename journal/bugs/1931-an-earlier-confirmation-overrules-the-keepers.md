# 1931. An earlier confirmation overrules the keepers

## How it showed
A reviewer of the fix for [1125](1125-a-new-disk-goes-on-with-the-written-off.md) named it. A station on a new disk saved a repeat again with the written-off, 0.2 s before its keepers told it of the write-off.

## Cause
An operator had confirmed the plan while the station reached nobody. That word ended the wait for the keepers as soon as it began, before they could answer.

The checker's excuse for that wait was too wide as well. It ignored a confirmation, and covered a ledger that had never been founded.

## Fix
A confirmation stands in only for keepers that have been asked and are silent (`Checkpoints.count_vouchers`). The checker ends its excuse at a confirmation, and gives none before a founding.

## Test
`tests/ledger/test_write_offs_keep_answers_true.py`, and `test_a_new_disk_waits_for_its_keepers_or_an_operator_and_no_longer` in `tests/checker/test_undeliverable.py`.

## Cost
A confirmed station on a new disk whose keepers are dead takes its first task 1 to 2 s later.

## What was tried and failed
Asking for a second confirmation was dropped on paper. The runbook of 0.3.0 says that one holds until the station's next start.
