# 100. Only one side ever decides a task

## The problem

After `skerry retire --accept-loss`, any survivors continued a ledger. If the written-off stations still ran behind a cut, two sides decided one task.
Salvage and set-aside rows then tried to merge the two histories, and each mend bred the next bug. Five were open (6, 150, 550, 553, 554). In bug 553 a
delivered parcel read `cancelled` for good, and in bug 150 the disks were provably the same whether a task had been saved or refused. No merge could be right.

## The options

| option | result |
| --- | --- |
| Go on mending the merge | Rejected. Two sides that have each told a final outcome can't be merged. |
| Leases from a site-wide majority | Not built. They need bounded clock drift, and losing that majority needs an override, which brings the forks back. |
| Half of the replicas may continue | The model finds a task both denied and shown after 4,895 states: the owner loses its disk and makes up a quorum with the other half. |
| A majority continues, and fewer seal | Chosen. Three dead of six, or two of four, now cost those ledgers their open tasks, where before they cost nothing. |

`tests/ledger/volume_model.py` explores one task with permits, pruning in both volumes, and empty or restored disks.

| replicas | disks lost besides the written-off | changes of generation | states | result |
| --- | --- | --- | --- | --- |
| 2 | 0 | 2 | 903 | safe |
| 3 | 1 | 2 | 43,684 | safe |
| 4 | 1 | 1 | 334,073 | safe |
| 4 | 2 | 1 | 1,130,575 | safe |
| 5 | 1 | 1 | 801,012 | safe |
| 6 | 0 | 1 | 691,338 | safe |
| 2, 3, 5 | 1, 2, 2 | 1 | under 4,000 | a saved task is lost, since a whole commit quorum is gone |

Each of ten planted bugs gives a counterexample in under 20,000 states. Six replicas with a lost disk did not finish in the time that there was.
One limit remains in every design: an owner that has lost both its quorum and its disk can save a repeat again.

## What was built, and what was tried on the way

- **The volume is the top of the ballot's number.** Every message already has a ballot, and every comparison of ballots then does the right thing, so `outranks` and the ranges for write-offs went.
  A volume's number is at least the count of write-offs, so that of two volumes that know nothing of each other, the better informed wins.
- **A promise to a later volume makes a proposer need every station.** Without this rule a station on a new disk takes the next ballot, which is in the new volume, and forms an ordinary generation there with the written-off.
- **The number up to which a ledger is committed is not in the header,** where the design first had it. A changed header has to be committed, takes a probe off its fast path, and holds up every read at a replica with a full disk.
  It travels in `Replicate` and is written with the next change, or after 2 s by itself. That is at most one more write in 2 s for each replica of a ledger that has just fallen idle.
- **One closed copy gives back what it knows to be committed.** The design took rows back only from a recovery quorum. But that knowledge is as good later as at the seal, so it needs no new rule, and the model agrees.
  It lets an owner that returns alone give back its outcomes, and a station fill its own ledger before it serves. The quorum is still needed for the last 2 s before a crash: without it the model loses a saved task in 927 states.
- **Copies are offered, not polled for.** Polling would write to dead stations for ever. A retired station goes on offering until there is a quorum, and each offer starts a round.
- **A majority that is known to have lost too many disks seals too.** That is the very case in which the written-off and the lost disks could commit.
- **A small ledger whose added stations are all written off is sealed.** It used to be marked and continued, though those stations may have had it. So undoing a growth by a write-off now costs the open tasks.
- **A wrong guess:** that the handover could keep its state through a seal, as it does through a recovery. The auctioneer still offered parcels that had been diverted, and the station raised. It now forgets the belt and scans again.

The stream's omission (bug 619) had the cause that was suspected: a running sequencer queued only the cursors that it had found at its start or given itself. Volumes remove that path,
but a mirror that outlives five lost disks had the same effect. The sequencer now gives a new cursor to any outcome whose cursor it has not queued.

## The fuzzer

At first only the scenario's load ran through the cut. That passed 299 of 300 seeds, but two of three planted bugs went unnoticed in 14 seeds, since few tasks were saved behind the cut.
So most cuts now leave the written-off a commit quorum, and the witness submits and cancels tasks of its own on both sides.

Both failures so far were the fuzzer's. Its operator did not confirm the plan of a lone survivor, as the runbook says to. And it gave the written-off 45 s from the heal to learn
of their retirement, though the only survivor was paused for longer. They now get 20 s in which every station is in reach.

## Disks of version 0.2.0

Each `abandoned/` page counts as a seal, and rows under `aside/` become a closed copy that is taken whole. Those disks don't say how far they are committed.
Their tasks count as saved up to the highest serial, as that version assumed, so the window of bug 150 stays open until a ledger's first generation under this one.
