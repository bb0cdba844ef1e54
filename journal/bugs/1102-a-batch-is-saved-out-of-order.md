# 1102. A batch is saved out of order

## How it showed

The testers of the clients and of stress both found it. Another program looked up one barcode of a batch, or wrote a barcode of the same bucket. `submit_many` then saved that task last, so a first-in, first-out belt would have given the parcels each other's chutes.

## Cause

Requests are to act in the order given. But each task of a batch was judged alone: one got 412 while those behind it were saved, and its repeat came after them. A 428 or a 503 did the same. The client also sent its next hundred tasks while one of the last hundred was still unknown.

## Fix

A submission writes its row only once all before it in its batch have a row or a final refusal (`SavingOrder`). Otherwise it is to be repeated too. The station keeps this rule, so it holds for plain HTTP as well. The client repeats all unknown tasks together. It sends no further submission behind one that ends unknown, and no further change of the same barcode.

The client also took the answer to one redirect for the answer to another of the same task, and could then say `Refused` of one that had taken effect. It now remembers doubts by all of a write's fields.

## Test

`test_a_barcode_that_somebody_has_looked_up_is_still_saved_in_its_place` and `test_no_task_is_saved_behind_one_that_has_to_be_repeated` in `tests/client/test_batches.py`, and the last three tests of `tests/client/test_the_task_that_was_meant.py`.

## Cost

A batch that meets another client's write repeats its whole rest, and not only the stale tasks. That is the same number of round trips unless a further write comes between them.

A batch is still no transaction. [Bug 1680](1680-a-batch-s-tail-outlasts-its-head.md) is about a station that dies while only some of its rows have reached a mirror.

## What was tried and failed

Making a whole batch stale was considered and not built. Two busy clients could then keep each other from saving anything, whereas now the tasks before the first stale one go through.
