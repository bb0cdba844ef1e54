# 593. A barcode that was also a page's key was never pruned

## How it showed
A tester submitted odd barcodes with a short `retention_s`. All were pruned but `refusals/0`.

## Cause
A barcode's newest attempt stays for as long as an earlier one does. A page's key was read as a barcode there, so the page counted as an earlier attempt, and pages stay for ever. `taken/0` and the like were no different.
No row could overwrite another, since a task's key ends with its attempt, its station and a nonce. No answer was wrong.

## Fix
A page has no later attempts.

## Test
`test_a_barcode_that_is_also_the_key_of_a_page_is_forgotten_like_any_other` in `tests/induct/test_late_copies_of_forgotten_tasks.py`.

## Cost
None.

## What was tried and failed
Nothing failed.
