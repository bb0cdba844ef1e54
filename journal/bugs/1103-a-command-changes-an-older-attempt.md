# 1103. A command changes an older attempt

## How it showed

The tester of the clients found it. Attempt 1 of a tote waited while attempt 2 was carried. `skerry cancel` and `skerry redirect` changed attempt 1, and exited with 0.

## Cause

A request is to act on the task that the user named, and with no attempt that is the newest. The commands preferred any task that was on a belt. They did so between stations too, and when the newest attempt had been pruned.

## Fix

At each station only the newest attempt can be meant. Of several stations' tasks the last saved is taken only if all the others have ended. Otherwise the command asks for `--induct`.

## Test

The first two tests of `tests/client/test_the_task_that_was_meant.py`.

## Cost

A barcode that is open at one station and was saved later at another now needs `--induct`.

## What was tried and failed

Nothing.
