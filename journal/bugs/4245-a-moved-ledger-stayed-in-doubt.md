# 4245. A moved ledger stayed in doubt

## How it showed
The tester of the operator's tools moved a site, ran `skerry moved`, and later retired a station. Its waiting tasks ended `unconfirmed`, though no robot had run.

## Cause
Copies raised both the alarm and the header's doubt of all earlier rows. The operator's word took back only the alarm, since a header only grows.

## Fix
The doubt is now worked out from the alarm, for as long as that is not dismissed. Accepting the loss makes it lasting. At level 1 it is still written at once, since 0.5.0 reads only that field.

## Test
`test_a_move_leaves_no_task_in_doubt_and_takes_away_no_doubt_of_a_restore` in `tests/ledger/test_restored_disks.py`.

## Cost
None.
