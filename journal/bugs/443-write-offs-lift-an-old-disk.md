# 443. Write-offs at a restored station let its old ledger outrank the true one

## How it showed
A tester suspected it from reading, and a test showed it. A site grew from three stations to four or five. The first was restored with its old plan, and its two dead mirrors were written off at it. Once it had the new plan, a task from after the growth read 404, though an added station held it.

## Cause
The true generation had the higher ballot and fewer write-offs, and too few members were left for it to commit. That is just how a fork of the written-off looks, so it lost, and its rows were deleted.

## Fix
That of [412](412-a-fork-moves-to-new-stations.md): the added stations set their rows aside, and the ledger takes them back.

## Test
`test_an_old_disk_that_outranks_the_grown_ledger_by_its_write_offs_costs_no_task` in `tests/ledger/test_forks.py`, which was seen to fail without the fix.

## Cost
That of 412.

## What was tried and failed
Nothing.
