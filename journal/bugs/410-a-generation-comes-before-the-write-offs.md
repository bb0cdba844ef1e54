# 410. A fork was lost if the true generation was heard of before the write-offs

## How it showed
It was found while testing the fix of [375](375-a-later-plan-lifts-a-fork.md), and needs no change of plan. The station with the new disk restarts as the cut heals, and the news of the write-offs is lost for some seconds. The task that it had saved behind the cut read 404.

## Cause
It passed the near side's generation on to the written-off, who took it for an ordinary move and deleted their rows. Not knowing that they were retired, it then moved the ledger back to them, again and again.

## Fix
A replica keeps its rows if the ballot that leaves it out counts more write-offs than it knows of. A station moves no ledger whose pages tell of more write-offs than it knows of retirements. In a recovery, where it has no pages yet, it goes by the ballot.

## Test
The cases with late news of `test_neither_side_loses_a_task_under_any_plan` in `tests/ledger/test_forks.py`. Some fail without each of the three rules.

## Cost
Such a station replaces no mirror of that ledger until it has the news. A former replica that hears the news late keeps stale rows until it learns of another generation.

## What was not tried
By reading, a written-off proposer can still take its ballot from a promise that the new disk has just made to the near side, and so outrank it, while neither has heard of the write-offs. No story has shown that.
