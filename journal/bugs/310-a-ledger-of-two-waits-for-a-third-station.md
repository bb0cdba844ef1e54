# 310. A ledger of two waits for a third station, and the checker calls its 503 needless (open)

## How it showed
Fuzz seed 5031010, also at 4d8cc85b. Of three induct stations, two founded their ledgers with each other while the third was down. Both restarted while the third was cut from the wire.
One answered 503 for 14 s after both were back, and recovered as soon as the cut had healed. The checker says that it could have saved, against promise 6. No answer was wrong.

## Cause
Not confirmed. It fits the rule that a generation of three replicas or fewer, on a site that now gives it more, needs every station in service for a restart ([ledger.md](../../docs/ledger.md#quorums-never-shrink)).
Then the wait is meant, and it is the checker that lacks the rule.

## Fix
None yet.

## Test
`test_both_replicas_of_a_ledger_restart_while_a_third_station_is_cut_off` in `tests/fuzz/test_known_seeds.py`, expected to fail.

## Cost
None.

## What was tried and failed
Nothing.
