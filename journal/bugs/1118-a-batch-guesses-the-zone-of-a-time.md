# 1118. A batch guesses the zone of a time

## How it showed

The tester of the commands found it. A cutoff with no zone got the caller's, so the same file got 409 on another computer. The year 1 gave a traceback.

## Cause

The command had a rule of its own for times, which was laxer than the API's.

## Fix

Both use `model/rfc_3339.py`, and the command names the file and the line. The client leaves a time that it can't convert for the station to refuse.

## Test

`test_the_command_guesses_no_time` and `test_a_value_that_can_t_be_sent_spoils_no_other_task` in `tests/client/test_batches.py`.

## Cost

A file whose times lack a zone or seconds is now refused.

## What was tried and failed

Nothing.
