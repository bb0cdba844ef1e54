# 4281. A long requirement was refused after it was saved

## How it showed
The tester of the ledger saved a task with a requirement of 18 bytes at level 1, and took its station back to 0.5.0. The repeat got 422, which says that nothing is saved, and a robot carried the parcel.

## Cause
The fix for bug 4079 raised the limit from 16 bytes to 20 at every level.

## Fix
Below level 2, a new task or a redirect with a requirement of over 16 bytes gets 422 (`fault_by_plan`).

## Test
`test_a_requirement_that_the_earlier_release_refuses_waits_for_level_2`.

## Cost
An upgraded site has bug 4079 until `skerry upgrade` is run.
