# 1212. The console told a lost answer as a failure, and a bad token as silence

## How it showed
The tester of the console found it in a browser. A cancel that took effect said "Failed to fetch".

## Cause
The page did not tell the server's own answer from no answer.

## Fix
An error has a status only if the server gave it. Any other, also a proxy's, says that the command may have been done. A refused token gets the server's words.

## Test
`test_a_command_whose_answer_is_lost_may_have_been_done` and `test_a_visitor_whose_token_is_refused_is_asked_for_one`, in Chromium on a site of real processes. It fails without the fix.

## Cost
None.
