# Quorums do not shrink

## The problem
A retired or removed member stopped counting: no quorum was larger than the members that were left. An audit as an operator showed three ways to a wrong answer.

- Stations were replaced one by one, and the oldest came back on a backup. Its generation named mostly removed members, so it was a quorum by itself. It gave a 404 for a delivered task, and a second pickup.
- A site grew from two stations to four, and the first two came back on backups. They were all of their generation.
- An operator on the small side of a cut retired the four stations on the other. Both sides then committed.

The fuzzer had missed all three, because a retirement used up its allowance of lost disks for good. The model had missed them because it counted a retired member as lost for ever, too.

## What was chosen
Quorum sizes are fixed by the generation. **A generation whose members can't prove that it is the latest needs every station in service.** That one rule took the place of "all who are left are enough"
and of the witnesses for a generation of one, and it is what founding a ledger already did. A retirement needs a commit quorum of each ledger, or an acceptance of loss.
An acceptance lets those who are left form the next generation, and changes no quorum of the old one. [docs/ledger.md](3101-the-ledger-in-full.md#quorums-never-shrink) has the rules.

## Options
These were ruled out by counterexamples on paper, and not built.

| option | why not |
| --- | --- |
| Ask the planned replicas if at most two members are left. | It mends the first two stories only. Six stations that once shared a host still outvote their successors. |
| Always ask a recovery quorum of the planned replicas. | With one dead mirror replaced and a second dead, a restart would wait, though five members are up. |
| Strict quorums and nothing else. | A site of three with one dead station could never restart without an acceptance of loss, though nothing is lost. |
| An acceptance that names the generation for which it holds. | A backup from just before the retirement has that very generation. |
| An acceptance that is kept in memory only. | It is safe, but a restart at the wrong moment strands the ledger again, and the rule for a site that grew would still be needed. |
| Written-off members stop counting for commits. | A replica that was cut off while the ledger moved on would commit alone as soon as it heard the notice. The model's `ACCEPTANCE_IS_A_STANDING_LICENCE` is the same mistake in a recovery. |

## A wrong guess
I first took a generation to be outgrown only if it was smaller than the plan's ledgers. But take a site of six stations on one host that gains five more hosts. Each ledger then has one replica on the old host,
so restoring that host is within the bound, and it brings back a whole generation of six. So the members must also include a commit quorum of one ledger as the plan now places it.

## What can't be done
Suppose that all the stations of a small site come back on backups, with the plan files of that time, and hear no other node. Everything that they can observe is the same as after a power cut at the time of the backup.
In that run they have to serve, so they serve in this one. Only a node with a newer plan can tell the two apart. That is why the wait for the eject stations stays. It now applies to every site on one or two hosts,
and it is bounded, because a dead eject station must not stop a site. Growing in two steps is not needed for safety.

## How it is checked
| model (`tests/induct/generations.pml`) | states | planted bug, which is caught |
| --- | --- | --- |
| two replicas, one removed | 0.4 million | `QUORUMS_SHRINK` |
| three, one removed | 8.2 million | |
| three, two removed (run by hand: 78 s) | 25.6 million | `QUORUMS_SHRINK` |
| two, one written off | 5.5 million | `ACCEPTANCE_IS_A_STANDING_LICENCE` |
| two grow to four, and two disks go back | 1.7 million | `TRUST_AN_OUTGROWN_GENERATION` |

The model has one ledger and no plan files, so the scattered generation and the old plan are left to the stories in `tests/ledger/test_changed_sites.py` and `tests/plan/test_on_virtual_time.py`.
`fuzz/backups.py` rebuilds a site and restores its backups, and `tests/fuzz/test_backups.py` shows that it catches the first two bugs.
