# 1941. A crash cuts a confirmation short

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 560419019. Both stations of a site answer 503 from 95 s to 112 s, when the operator confirms the plan once more. The checker sees no cause for that wait.

## Cause
All three eject stations are on new disks, and are no witnesses until a station that has recovered vouches for them. The operator confirms the plan at induct-1 at 55 s, and at induct-0 at 58 s. The checker's `PlanWaits._unvouched` takes them to be vouched for from then on.

But recovery took 5.7 s more. While induct-0 waited for witnesses, it answered a proposal and did not step its replicas, so the offer lapsed. Its promise then bound it for 7.9 s, since it had measured a round trip of 1 s. induct-1 crashed 10 ms after it had recovered, and before it had vouched for anybody. A confirmation does not outlast a restart, so its next wait was needed.

In the seed's present history the plan is confirmed at induct-0 at 59 s and at induct-1 at 77 s. induct-0 crashes in between, having waited for its only mirror all the while.

## Fix
The checker was wrong. It no longer takes a confirmed station to have vouched for anybody if that incarnation crashed without ever having been in office. The 503s of that incarnation are judged as before.

A station that waits for witnesses could also decline proposals, which would save the seconds of the first history. That has not been tried.

## Test
A story in `tests/checker/test_undeliverable.py`, whose control has the stations in office, and the seed.

## Cost
None.
