# 70. Failures exited with 1, as if a promise had broken

## How it showed
`accel_m_s2 = -1`, a seed of over 64 bits and a full disk each gave a traceback. Those and Ctrl-C gave exit status 1.

## Cause
Python and click exit with 1 on whatever nobody catches. `scenario._explain` left the digit out of the key's name, and a seed had no bound.

## Fix
The `skerry` command turns an interrupt and every unexpected error into exit status 3, for all its subcommands. A seed is bounded where it is read, and
the key's name keeps its digits, so both are bad input. A report that can't be written is 3, where it was 2.

## Test
The last two tests of `tests/cli/test_exit_status.py`.

## Cost
A node that ends with a traceback now exits with 3, where it was 1.

## What was tried and failed
Nothing.

## Attempt to break it
`skerry fuzz` exited with 1 when a node raised, though that seed was never judged. It now exits with 3, unless a seed failed in another way too. `tests/fuzz/test_campaign.py` expected the 1.
