# 375. A later plan lifted the written-off above the true ledger

## How it showed
A tester wrote three stations of six off behind a cut, and closed an aisle. A station in service got a new disk and the new plan behind the cut, and worked with the three ([263](263-a-new-disk-works-with-the-written-off.md)).
After the heal, either its task read 404, or one that the side in service had saved was dropped.

## Cause
The plan's version is the highest part of a ballot. The far side's generation was formed under the later plan, so it outranked the near side's, and lay outside the interval by which a fork was known.
The cause that this shares with [376](376-a-second-write-off-hides-a-fork.md) is that one comparison of ballots stood for the question whether a generation belongs to this ledger's history.

## Fix
A proposer carries the count of write-offs over from the highest ballot that it has seen, so that count never falls along one history. A higher ballot with a lower count therefore shows a fork (`ledger/forks.py`).
If its generation can't commit because its members are retired, replicas don't learn it, a proposer fetches no rows of it, and its rows come back as offers. A proposer that sees both sides waits until it has heard of the write-offs.

## Test
`test_neither_side_loses_a_task_under_any_plan` in `tests/ledger/test_forks.py`, which fails without the fix. On real processes the tester's three stories now keep every task, and nobody says `lost` (one run each).

## Cost
A new rule for ranking generations, with no new message. Ballots of earlier versions may have dropped the count at a change of plan, if the proposer had a new disk. Such a generation would lose to a stale one if it were later stranded.
`generations.pml` has no written-off stations that still run, so it doesn't check this rule.

## What was tried and failed
Letting the count of write-offs always outrank the plan: see [412](412-a-fork-moves-to-new-stations.md), which was left, and has been fixed since.
Two ways were thought through and not built. Having the near side form a generation for each plan fails when its third replica is the one behind the cut. Raising ballots only for plans that change hosts leaves those plans.
