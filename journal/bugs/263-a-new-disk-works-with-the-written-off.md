# 263. A station on a new disk saved tasks with written-off stations

## How it showed
A station in service got a new disk behind a cut, where its written-off mirrors still ran. It knew of no retirement, and saved and cancelled a task with them. It restarted, the cut healed, and the task read 404.

## Cause
Its other mirrors had gone on with the ledger, and their generation won. Nothing was taken back, by the rule that a living owner lacks no task.

## Fix
A damaged ledger takes back such a task if it has a certain outcome. For an open row from after the damage, it says `lost`.

## Test
`test_a_station_in_service_takes_back_the_outcomes_that_it_saved_with_the_written_off` and the test after it in `tests/ledger/test_salvage.py`, which fail without the fix.

## Cost
The key of a written-off station can add ended tasks to a living owner's damaged ledger, or make it say `lost`, until the plan removes that station.

## What was tried and failed
A row that kept its serial was ahead of the owner's numbers. Once it had been pruned, the owner could save nothing. It now gets a serial that is not ahead.
With only three of six written off, the ledger was never marked as damaged, and the task was still lost. Taking rows into any ledger would let a written-off station's key add outcomes to all of them, so that was not done.

## Attempt to break it
A task that was taken back replaced a saved one (bug 284, fixed), and a ledger that lacked nothing said `lost` (bug 285, fixed).

## Second fix
A ledger that abandons a generation notes that in its header, with the ballot by which it went on. Written-off stations can commit again only in a generation that they form with a new disk, whose ballot lies between those two.
Their offers now carry their ballot. If it lies there, the ledger is marked as damaged as of the abandonment, and the rules for a damaged ledger do the rest. Stations that have not gone on change nothing, as before.

That also mends a case that nobody had listed: the *owner* is among the three, and saves tasks with a mirror's new disk.

**Tests.** `test_a_task_that_a_new_disk_has_saved_with_three_written_off_stations_is_not_lost` and the next two in `tests/ledger/test_salvage.py`, which fail without the fix.

**Cost.** New fields in the header and in `Salvage`. A written-off station's key can mark any ledger that has abandoned a generation, but no other. A cut in the middle of a change of generation can look the same, and mark a ledger that lacks nothing.

**What is left** is [bug 6](06-stations-written-off-behind-a-cut.md): until the cut heals, the other side knows nothing of such a task, and says 404.

A tester then broke this fix with a later plan ([375](375-a-later-plan-lifts-a-fork.md)) and a second write-off ([376](376-a-second-write-off-hides-a-fork.md)). The note has moved from the header to a page.

## Attempt to break the latest fix
A tester ran about 45 real sites against the fixes of 71, 262, 263 and 285. That found bugs 373 to 376. The fix of 285 held, and the race of 262 could not be hit even without its fix.
