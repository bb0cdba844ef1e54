# 1241. Nine marks of known issues passed whether their bug showed or not

## How it showed
The reviewer of the design ran the eight simulated cases whose marks were not strict. Four no longer showed their bug, and no test had said so.

## Cause
A seed means another history after almost any change. The marks had been loosened so that this would not fail a run.

## Fix
- A mark is strict unless it states a measured rate, and only the four in `tests/process/test_few_processors.py` may do so.
- Most open bugs now have a scripted story, which also runs without its trigger.
- A bug that only seeds show has a set of them where several are known. Its test fails once none shows it, or one breaks another clause.

## What is open
The four rates are from earlier runs, some of larger scenarios, and were not measured again. Those tests still skip when the test bed can't keep up.
Bugs 664, 702, 940, 1225 and a case of 1168 still rest on seeds.

## Test
`tests/test_known_issues.py`.

## Cost
A change that shifts histories may have to find a new seed for an open bug.

## What was tried and failed
For bug 1060, 48 timings of a lost disk during a change of chutes did not show it. Its story therefore makes the write of a racing mirror directly.
