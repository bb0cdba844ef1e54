# 2371. A late stamp proved nothing

## How it showed
Every disk came back from a snapshot. One client saved a task, and the station restarted. Another client then showed a stamp from the lost time, and still got 404 for a saved task. The manual admitted this, but the station could have known.

## Cause
A stamp was compared with the highest number that the sequencer had inherited. After the old disks had numbered a task in a later epoch, every lost number was below that.

## Fix
With the first number of each epoch, the sequencer writes the numbers that it has jumped over into a page (`ledger/skipped_numbers.py`). A stamp from such a jump proves a loss.
The page has the last 32 jumps. Those from before a loss or a write-off are ignored, since two histories may have been joined there.

## The first epoch
At first a ledger's first epoch wrote no page, so a stamp could miss the loss of every disk. [It does now](../4342-an-empty-disk-proves-nothing.md), and `test_a_stamp_proves_a_loss_after_a_new_ledger_has_saved_tasks_and_restarted` shows that.

## Test
`test_a_stamp_proves_a_loss_after_the_old_disks_have_saved_tasks_and_restarted` in `tests/ledger/test_restored_disks.py`.

## Cost
The first write after a restart has one more row, of 512 bytes at most.

## What was rejected
- The header can't hold the jumps. It is in every datagram of the ledger, and the largest has about 10 bytes to spare.
- The rows alone don't show the jumps. A page that is written again loses its number, so a sound stamp could have raised an alarm.
