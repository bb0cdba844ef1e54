# 1310. A late `Released` voided a sound parcel

## How it showed
The tester of the core delayed some messages of a redirect by under a second. The task ended `carrier_lost` within 3 s, while its carrier stood at the chute.

## Cause
A chute that answers a recall and is still a holder counts as refusing. Any `Released` that came after a recall began passed for its answer, even one that was sent before the permit existed.

## Fix
`Recall` names the permits that the row lists, and `Released` repeats them. It counts as a refusal only of those. Otherwise the chute is asked again.

## Test
`test_a_late_answer_to_an_earlier_recall_is_no_refusal_of_a_later_permit` in `tests/induct/test_late_redirects.py` fails without the fix.

## Cost
About a dozen bytes in each of the two messages.

## What was tried and failed
Nothing failed.
