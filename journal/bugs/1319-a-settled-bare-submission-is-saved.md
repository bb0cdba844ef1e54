# 1319. A settled bare submission is saved

## How it showed

The tester of the promises found it. A bare submission of attempt 2 was held up. A cancel of the barcode answered about attempt 1, so the client took the tote to another station. The copy then came, and was saved.

## Cause

A late copy must not undo an answer. An answer about the newest attempt says that no higher one is saved, but only a 404, 422 or 429 stopped bare copies.

## Fix

A change that names no attempt first commits a refusal of the barcode's newer attempts.

Half of the bug is still open: a write that names another attempt is to settle a bare submission too, and does not. The late copy is byte for byte the ordinary next use of the barcode, so the only fix that was found gives 428 to every bare barcode that comes again within ten minutes. It was not built.

## Test

`test_an_answer_about_the_newest_attempt_stops_a_bare_copy_of_a_higher_one` in `tests/induct/test_changes_that_write_nothing.py`.

## Cost

A change that names no attempt takes one more commit, and the next bare submission of that barcode gets 428. The client, the commands and the console always name the attempt.

## What was tried and failed

Nothing.
