# 1325. An endpoints file in UTF-16 has no cause

## How it showed

The tester of the promises found it. The message was that the JSON is malformed at byte 0.

## Cause

That file was not read by the reader of people's files.

## Fix

It is now, so it has a limit of size too.

## Test

The last test of `tests/client/test_early_errors.py`.

## Cost

None.

## What was tried and failed

Nothing.
