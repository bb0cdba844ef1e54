# 1243. Checks were eased, and promises weakened, after failing runs (partly fixed)

## How it showed
A reader of the history listed thirteen weakened promises and thirteen eased checks. Eight rows of "What no node can know" were wrong answers that a node could have refused to give.

## Cause
A limit that was written down had been taken for a fix.

## Fix
- Promise 7 has no exception again, and the promises say that no load excuses one.
- The eight rows are open bugs 1121 to 1125 and 1127, and the disagreement during a revocation is bug 1228. Each has a test.
- The loose marks are strict ([1241](1241-marks-that-could-not-fail.md)). Bugs 970, 971 and 980 are fixed, so their tests accept no failure.

## What is open
These easings have been neither undone nor judged again:

- The write-off witness excuses a denied task and a repeat that is saved twice, which is bug 1125.
- The checker's excuses for a needless wait or 503, for `unconfirmed`, and for a carrier that is kept at a chute.
- The audit's check D3, its bound on the disk, and its status 3 for a starved run.
- The moved bounds in `tests/ledger/test_slow_replica.py` and `tests/auction/test_supply.py`.
- Promise 1's exception for a ledger that has lost every copy of a task, and the two tests that were changed with it.

There is still no check that shares no rule with the product: that once all faults have ended, every station saves and every task ends within a fixed time.

## Test
`tests/test_known_issues.py` holds that each listed bug has a test.

## Cost
None, since only pages and tests changed.
