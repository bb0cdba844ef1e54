# 4341. A word for the plan stood in for the keepers

## How it showed
This is the first half of bug 1125, which the fuzzer found and then excused. A station on a new disk reached only mirrors that had been written off. An operator truly said that its plan was the newest, and it denied a saved task.

## Cause
`confirm-plan` ended two waits. The keepers are asked about write-offs, of which the plan says nothing.

## Fix
Silent keepers are waived only by a request that also states how many stations have been written off. A station that knows another number answers 409. So no true word of an operator lets it join the written-off. The fuzzer's operator states the true number, and its excuse now needs an accepted waiver.

## Test
`test_nor_after_a_true_word_of_the_operator` in `tests/ledger/test_write_offs_keep_answers_true.py`.

## Cost
An operator whose keepers are gone has to add `write_offs=N`.

## What is left
Keepers that have lost their disks, or were waived before they had stored the write-off, vouch for the written-off. `tests/ledger/test_histories_that_look_alike.py` has both.
Refusing the word of an empty keeper would stop a station whenever a computer that held both it and its keepers is replaced.
