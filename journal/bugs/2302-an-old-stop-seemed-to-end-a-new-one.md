# 2302. A word for the last stop seemed to end the present one

## How it showed
`skerry stand` was repeated from the shell's history with a new `--head` and the old `--stop`. It printed "that stop is over", while the stand stayed stopped.

## Cause
A repeat has to get 200, and its answer did not tell of the later stop.

## Fix
That answer now adds that the stand has stopped anew.

## Test
`test_a_repeated_word_ends_no_later_stop` in `tests/induct/test_blind_stand.py`.

## Cost
None.

## What was tried and failed
Nothing. A 409 would have told a client whose first answer was lost that its word had changed nothing.
