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

## Two more parts
six-halls.toml also stopped saving on a quiet host, so a busy host is not the cause. [Journal 2920](../2920-three-seasons-whole.md) traces it.

- A robot of a run syncs on a thread that goes before all robots' logic, so it gives its turn at the disk back sooner (`tests/process/test_sync_priority.py`).
- A node whose alarms ring late sends and repairs less (`tests/auction/test_strain.py`).

## The stations' part
A late ledger repeated itself many times over. [Journal 4582](../4582-a-late-ledger.md) has eight causes and their cures, and `tests/sim/test_late_stations.py` tests them.

## What is still open
- On a host that took 12 of the 32 cores away, six-halls.toml still stopped saving, with threads of every kind waiting for a turn at the disk.
- After 30 s on under half of its cores, three-seasons.toml went on saving, but had not caught up 50 s later.
- Robots that answer over a second late are seldom loaded, so parcels are passed over, against promise 8. [Journal 3120](../3120-promise-8-in-an-overload.md) traces that, and has two cures that failed.
- `tests/process/test_few_processors.py` has the marked test. A hall saves every task on two cores, though it loads none, and still refuses some on one.
