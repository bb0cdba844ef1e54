# 177. A planted bug was caught only by luck

## How it showed
After the fix of bug 173, `test_ballots_that_ignore_the_plans_version` no longer saw its story go wrong.

## Cause
The test was wrong. It set `BALLOTS_A_PLAN` to 0 only where ballots are made, and not where they are judged. So every generation seemed older than the plan, and the ledger formed some 70 a second. It kept its task, and three reads got 503, 200 and 503, with that fix and without. The test took a 503 for the loss.

## Fix
The test sets the constant in both modules. The ledger is then really deleted: five reads of five got 404, with that fix and without. The story and its assertion are unchanged.

## Test
That one, in `tests/site_plan/test_planted_growth_bugs.py`.

## Cost
None.

## What was tried and failed
Nothing.
