# 1353. An interrupted batch goes on sending

## How it showed

The tester of the tools found it. After Ctrl-C in `redirect_many`, the program redirected one of those parcels itself. Seconds later the interrupted call undid that.

## Cause

Nothing of a call is to act after later calls. The fix of bug 1185 replaced a pool of threads, which had waited for them before it let an exception out.

## Fix

`side_by_side` waits for the calls that have begun.

## Test

`tests/client/test_threads.py`.

## Cost

As in 0.3.0, an interruption is raised only once those calls have ended, and a second one cuts that wait short.

## What was tried and failed

Nothing.
