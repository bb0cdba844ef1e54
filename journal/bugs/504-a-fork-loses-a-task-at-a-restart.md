# 504. A task that was saved in a fork was lost if its station restarted as the cut healed

## How it showed
The audit found it. Three stations of six are written off behind a cut, and run on. A fourth gets a new disk there, and serves. It saves a task, and restarts with that disk as the cut heals.
It then said `lost`, and after `accept-loss` the task read 404 for good. That took a task that was being carried, or one that had been cancelled just before the restart.

## Cause
The other side's generation replaced the station's own copy at its start. The written-off stations offered an open row, which was not taken: they had not yet heard that the cancel was committed.

## Fix
That of [412](412-a-fork-moves-to-new-stations.md): the station sets its rows aside, and takes them back itself. A tester reran the audit's script on it, and both cases passed. [503](503-a-carried-task-that-only-the-written-off-hold.md) is the same story without that disk.

## Test
`test_a_carried_task_of_the_losing_side_is_delivered[kept]` and `test_a_cancel_just_before_the_restart_is_kept` in `tests/ledger/test_set_aside_rows.py`. They were written after the fix. Both were seen to fail when no rows are set aside.

## Cost
The carried task reads `unconfirmed` until it is delivered.
