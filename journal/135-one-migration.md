# 135. One migration, and the end of the first release's protocols

## The problem
Between 17072dd (now version 0.1.0) and 2a90ffed (0.2.0), rows gained three fields and belt entries four, while the disk's format and `__version__` stayed as they were. So nothing refused a downgrade, and the older release dropped the new fields of each row that it rewrote.
Old data was met by special cases in the handover, the delivery, the rows, the quorums and the plan's exchange. Each had to be carried through every later change of those.

## The design
`LabelledDisk` runs a list of steps on a copy of the entries, and commits what they change together with the new label. The label counts the steps. On a failing disk the changes wait in memory and go with the first commit that succeeds, as the label always has.

| option | why not |
| --- | --- |
| One step for each format number | Format 3 stays open while several features land, and each would need a number. |
| Steps that can safely run at every start, and no count | Each start decodes every row twice, and a step must recognise its own output for ever. A row's 21st field would then be ambiguous. |
| A wrapper above the node logic, so that steps can use today's types | Every builder of a node must remember it, and a step would change its meaning when a type does. |

## What became of each special case
| case | now |
| --- | --- |
| `names_carrier_first` on each row | Gone. An old open row that names no carrier raises its ledger's `doubt_epoch`, which already meant "may lack facts". An old finished row with a permit gets `at_eject`. Both are kept by a join, so replicas that migrate from different states converge. |
| Belt entries without serials | A step copies the serial from the state disk. If that lacks the row, the entry keeps 0, and proves no gap. |
| Unsealed ballots | Dropped. They could no longer be fetched, and a station that restarts would have waited for them for ever. |
| Unsealed plans | Read from files and disks (`migration/unsealed_plan.py`), since no node can sign them anew. They are not passed on. |
| A commit on two of three | Gone from the quorums and the checker. A ledger of three now bears two lost disks without saying `lost`. This waited for sealed ledgers: before them, the third station answered 404 once the other two were written off. |
| SQLite files without a count | They stay in the driver. It decides whether a file is sound before there are entries to migrate. |

## What it costs
- A task that waited on a belt under 0.1.0, and whose carrier is then lost, ends `unconfirmed` and not `carrier_lost`. A ledger that had such a task believes an eject station's receipt without a permit, as a damaged one does.
- A station that is behind an unsealed plan catches up only after the next `plan apply`. So the upgrade begins with a look at `plan status`.
- Version 0.1.0 committed on two of three. If the third was behind at the stop, and both other disks are lost before the first start, the third is now believed. That release promised no more for three replicas ("two lost disks may lose tasks"), and the upgrade begins with mirrors in step. Marking such ledgers would have kept the allowance under another name.

## Wrong guesses
The first rule for steps was that migrating and joining must commute. The step above breaks it: a replica that is behind has an open row, and raises a doubt that the others don't. That is harmless, so the rule is only that a join keeps the change, and that it is right in any state.

The label first recorded only the release that had last *migrated* the disk. A later release that adds a field with a default needs no step, so a downgrade would again have dropped that field. Now every minor release marks the disk.

## Evidence
`tests/migration/stored_sites/` holds a site of each release, 18 and 23 kB, killed with waiting, carried and finished tasks. Every task reads as before at every station, and each open one is delivered once.
