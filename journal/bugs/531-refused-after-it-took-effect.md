# 531. A redirect or a priority that had taken effect raised `Refused` on its repeat

## How it showed
A tester who attacked the fix of 484 found it, on real processes. The answer was lost, another client replaced the change, and the parcel was picked up or cancelled.

## Cause
The station's 409 speaks only for the one request. The client took it to speak for earlier tries too.

## Fix
A 409 for a redirect or a priority is "unknown" if an earlier try got no clear answer, in this call or an earlier one. A cancel can't be replaced, so its 409 stands.

## Test
`test_a_409_does_not_say_that_an_earlier_try_of_a_redirect_changed_nothing` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix.

## Cost
Such a call stays `Unknown` even if its earlier try did nothing, and the caller has to read the task. A new client or a later command can't know of the first try, and gets the 409.

## What was tried and failed
Nothing.
