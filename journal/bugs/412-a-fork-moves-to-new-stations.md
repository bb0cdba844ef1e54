# 412. A fork that moves to new stations outranks the true ledger (open)

## How it shows
It was found while testing the fix of [375](375-a-later-plan-lifts-a-fork.md). Three stations of six are written off behind a cut. A fourth loses its disk, so the two that are left can form no generation.
A plan adds three stations, which start behind the cut with the fourth. They know of no write-off, and the ledger moves to them. After the heal, a task that was saved on the near side since the write-off reads 404.

## Cause
The far generation has the later plan, and four members in service. So it can commit, and wins.

## Test
`test_a_task_is_kept_though_a_new_plan_adds_stations_behind_the_cut` in `tests/ledger/test_open_losses.py`, which is expected to fail.

## What was tried and failed
The generation with more write-offs was made to win always. That passed this test, and lost a task in the opposite story: a station is restored with a plan from before the site grew, and its two dead mirrors are written off at it.
There the generation with the later plan and fewer write-offs is the true one, and the operator has used the flag rightly. So the change was undone, and `test_a_write_off_at_a_station_with_an_old_plan_does_not_outrank_the_ledger_of_the_grown_site` in `tests/ledger/test_forks.py` holds that story.

The two stories have the same ballots, and in both each side may have saved tasks. So no ranking mends both.

## What is left to try
The losing side's stations in service could keep their rows and offer them, as the written-off do. That was not built: their replicas are replaced when they join the winning generation, so they would need a second store.
