# 412. A fork that moves to new stations cost the true ledger its tasks

## How it showed
It was found while testing the fix of [375](375-a-later-plan-lifts-a-fork.md). Three stations of six are written off behind a cut. A fourth loses its disk, so the two that are left can form no generation.
A plan adds three stations, which start behind the cut with the fourth. They know of no write-off, and the ledger moves to them. After the heal, a task that was saved on the near side since the write-off reads 404.

## Cause
The far generation has the later plan, and four members in service. So it can commit, and wins.

## Fix
The far generation still wins, but the losing side's rows are no longer deleted. A replica sets them aside on its disk, in the commit that replaces them, and offers them until the sequencer has committed what it lacked (`induct/set_aside_rows.py`).
It knows that side by the page of an abandonment that the winner lacks, or by a ballot that the winner's pages show to be a fork. [The ledger](../3101-the-ledger-in-full.md#stations-that-were-written-off-and-return) has the rules.
This also mends [443](443-write-offs-lift-an-old-disk.md) and [444](444-a-range-of-ballots-looks-like-a-write-off.md).

## Test
`test_a_task_is_kept_though_a_new_plan_adds_stations_behind_the_cut` in `tests/ledger/test_forks.py`, and the two after it, which were seen to fail without the fix. They add restarts during the heal, a cut that outlasts `retention_s`, a ledger that leaves the near side altogether, and an open task.

Three tests in `tests/ledger/test_salvage.py` held that a task is missing which a station in service had saved with the written-off. That station now gives it back itself, which `test_a_station_that_has_kept_that_disk_gives_the_task_back_itself` holds.
So in those three it now loses its disk once more, and their assertions are as they were.

## Cost
Two new messages, and a new field on an abandonment's page. After a write-off, a replica that a ledger leaves keeps its rows until the sequencer has seen them all.

What the two sides say meanwhile is [bug 6](06-stations-written-off-behind-a-cut.md): the tasks read 404 until they are taken back, at about a dozen a second, and one that was open ends `unconfirmed`.
An outcome is offered as the disk has it, so one that was never committed can be taken, unless the parcel has had another carrier since.

## Attempt to break it
A tester found [500](500-a-station-serves-before-it-has-its-rows-back.md), [501](501-a-fork-loses-changes-to-an-open-task.md), [502](502-an-adopted-task-comes-back.md), [503](503-a-carried-task-that-only-the-written-off-hold.md) and [505](505-a-task-between-two-abandonments.md).

## What was tried and failed
The generation with more write-offs was made to win always. That passed this test, and lost a task in the opposite story: a station is restored with a plan from before the site grew, and its two dead mirrors are written off at it.
There the generation with the later plan and fewer write-offs is the true one, and the operator has used the flag rightly. So the change was undone, and `test_a_write_off_at_a_station_with_an_old_plan_does_not_outrank_the_ledger_of_the_grown_site` in `tests/ledger/test_forks.py` holds that story.

The two stories have the same ballots, and in both each side may have saved tasks. So no ranking mends both.

Two ways to prevent the fork were thought through and not built. A plan could carry the write-offs, but one that is signed for a stopped site can't know of those that were asked for by the API.
And an added station could join no ledger until it has heard all the others, but then one dead station would hold up every growth.
