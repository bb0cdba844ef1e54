# 730. A fleet that is short of processors falls behind (open)

## How it showed
six-halls.toml on one machine of 32 cores [stopped saving tasks](../262-six-halls-on-one-machine.md), while over a thousand processes waited for the disk.

## Cause
A run has about 13,000 files of history, which Linux writes back to the disk on which the nodes sync. It lets only a few writes be under way at once, and gives each turn to a process that may then wait long for a processor. So a shortage of processors became a stop. Journal 390 of e0382b6b traced that.

## A part of a fix
A large run on one machine keeps its history and its undo logs in memory until it ends (`process/records_in_memory.py`). The nodes' disks and their syncs stay real.

## Test
`tests/process/test_records_in_memory.py`. [Journal 2560](../2560-a-test-bed-for-three-seasons.md) has the runs at full size.

## Cost
The history takes memory. A run that is killed with SIGKILL leaves it there until the next run in the same folder.

## What is still open
A fleet that needs more processors than it has agrees late, and does not recover while the load lasts. On a quiet host it went on saving. On a busy one, three-seasons.toml and six-halls.toml both stopped saving, though their histories were in memory, and nearly every induct station waited for the disk. Another run on a busy host went on saving. We have not traced why.

`tests/process/test_few_processors.py` has the marked test. In one run after this change, a hall refused no task on two cores, and still failed on one.
