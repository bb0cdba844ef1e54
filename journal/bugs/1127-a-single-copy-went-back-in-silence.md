# 1127. A single copy went back in silence

## How it showed
A reviewer found it among the limits that the pages admitted. A site's only induct station, started on an old or empty disk, said 404 of a saved task, saved a refused request, and could order a second pickup.

## Cause
A ledger that may have gone back in time must never serve as if it were whole. Only its replicas knew how far it had come, so when all of them went back, nobody knew. Bugs 1120, 1124, 1131 and 1401 have the same cause.

## Fix
The sequencer has eject stations keep the row that it committed last, its *checkpoint* (`ledger/checkpoints.py`). On one or two replicas a commit waits for that. Every replica asks for the checkpoint at its start.

One place judges: the proposer of a generation, with the checkpoints that it knew before anybody promised. A whole ledger's initial state contains those, so there is no false alarm.
A replica that hears of a checkpoint later, and lacks it, only proposes a generation.

A ledger that lacks its checkpoint says `lost`. Until that is accepted it loads nothing, and neither shows nor changes an old task that lacks a final outcome.

That left the restores that include the eject stations. Now [a disk notices that it is a copy, and a client's stamp is a witness](../2120-a-disk-notices-its-restore.md).

## What is left
If every disk comes back from a snapshot of its file system, only a stamp can show it. Until one comes, these two histories give a station the same disk and the same datagrams (`test_a_snapshot_of_every_disk_looks_like_a_power_cut` in `tests/ledger/test_histories_that_look_alike.py`).

1. Every node is backed up. A task is saved and ends. Then every node is restored, and started.
2. The power fails at the time of that backup, and comes back.

The eject stations may have no later checkpoint than the backup. Then no disk on the site differs from one after a power cut at the time of the backup.
- They were restored too. The only refusal that covers this is to ask an operator at every start, so that no site would come back from a power cut by itself.
- They were all silent from the backup to the loss. A commit could wait for them, but then no task could end `eject_down`, which promise 1 demands.
- On three replicas or more, the loss is of the last second alone, or two keepers are silent. The ledger then says `lost` when they return.
  It could wait for them on the word of the third. But that word looks just like a lie, and the threat model of 0.3.0 says that an eject station's stolen key can stop no other node.

## Test
`tests/ledger/test_checkpoints.py`, `tests/ledger/test_restored_disks.py`, `tests/runtime/test_restore_mark.py`, `tests/runtime/test_restored_site.py`, and `test_a_lone_station_does_not_deny_a_saved_task` in `tests/ledger/test_no_loss_is_silent.py`.

## Cost
On one or two replicas, each commit takes one more round trip and one more sync, and costs every eject station a sync. The first commit after most of them have died waits for 1 s.
A larger ledger waits for nothing, and costs three eject stations a sync a second while it is busy. An idle ledger sends nothing. A station that has lost its only copy now needs an operator's acceptance.

These are the medians of 200 saves in a row over HTTP, in ms, with real processes as plain Python and two eject stations, on four shared cores and one disk. The runs alternated.

| induct stations | before (ccd95330) | after |
| --- | --- | --- |
| 1 | 12.3, 11.1, 10.7 | 17.9, 19.3, 20.2 |
| 2 | 24.1, 18.8, 20.4 | 23.2, 22.8, 27.8 |

## What was tried and failed
- A count of commits in the header was dropped on paper. The header would change at every write, and a late keeper's count can't be compared across two histories without a list of all epochs. A row can: the ledger either contains it or does not.
- Waiting without a limit for the keepers of every small ledger stopped a growth while one eject station of two was off. Only sites on one or two hosts wait so, as they already did for their plan.
- Withholding the open tasks of every ledger that says `lost` hid tasks that an intact disk had brought back. Only a checkpoint's proof does that now.
- At first only reads were withheld, so a cancel could get 200 for a parcel that the lost history had delivered.
- A refresh of the checkpoint every minute made idle stations send. It is now sent again when a keeper is heard in a new incarnation.
- Joining the checkpoint's row back into the ledger was rejected, since one stolen key of an eject station could then forge any task.
