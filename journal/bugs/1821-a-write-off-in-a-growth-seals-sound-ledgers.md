# 1821. A write-off in a growth seals sound ledgers (open)

## How it showed
The fuzzer found it, in seed 140734025.

| at | what happens |
| --- | --- |
| 9 s | induct-1, one of two stations, is paused. |
| 13 s | A plan adds induct-2, which is cut off as soon as it has started. |
| 29 and 34 s | The operator confirms the plan at induct-0 and induct-2. |
| 46 s | The operator writes induct-2 off, with `--accept-loss`. |
| 56 s | induct-1 is back with its disk. induct-0 seals both their ledgers, and names both stations as lost. |

Three tasks end `unconfirmed`, and both stations answer 503 for 80 s.

## Cause
The seal ends the tasks, and no transfer has a part in it. Two of three replicas are left, so promise 1 has them continue the ledgers. Why they count as lost, and why the 503s last, is not traced.

## Fix
None yet.

## Test
`test_the_first_two_stations_go_on_with_their_tasks` runs that seed, and is expected to fail.

## Cost
None, as nothing has changed.

## What was tried and failed
Nothing was tried, for lack of time.
