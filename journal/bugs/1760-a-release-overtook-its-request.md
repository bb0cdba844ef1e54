# 1760. A release that overtook its request was lost

## How it showed
The tester of the promises stopped an eject station with SIGTERM just after it had asked for a permit, and held that request up on the wire. The stopped chute became the holder, and the carrier stayed though its other chute was free, as in [1149](1149-an-orderly-restart-kept-a-permit.md).

## Cause
A row releases only the permits that it lists. The release found none and was dropped, and nobody was left to repeat it.

## Fix
Each replica remembers the releases that it has heard while the task can be delivered, and applies them whenever the row changes. That equals a late repeat of the release, which `chutes.pml` already allows at any time.

## Test
`test_so_is_one_whose_release_overtakes_its_request` in `tests/induct/test_changing_chutes.py`. `test_a_release_that_is_remembered_frees_no_later_permit` guards the other side.

## Cost
A small record in memory for each open task of which a chute has released a permit. No format changes.

## What was tried and failed
Nothing failed. Writing the early release into the row was not built: it would take one of the row's four places, and the next round of permits would erase it.
