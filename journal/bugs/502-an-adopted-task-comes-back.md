# 502. An adopted task came back as `unconfirmed` after it had been pruned

## How it showed
A tester found it, in the story of [412](412-a-fork-moves-to-new-stations.md), whose fix had caused it. The winning side adopted a parcel that the other had saved, delivered it and pruned its task.
After the heal the other side offered its open row, and the task read `unconfirmed`.

## Cause
A row from after the fork was taken to be one that the winner had never had.

## Fix
A ledger with mirrors keeps the digest of each task that it adopts, as it does of one that it takes back (`induct/taken_tasks.py`).

## Test
`test_an_adopted_task_does_not_come_back_once_it_has_been_pruned` in `tests/ledger/test_set_aside_rows.py`, which was seen to fail without the fix.

## Cost
An adoption writes a page. The pages keep about 16,000 digests.
