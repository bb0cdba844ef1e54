# 4342. An empty disk proves nothing

## The problem
A ledger began whenever no station knew of it. So after the loss of all disks, a saved task read 404 (bug 1127). So it did after a start on the originals of a move, or on a backup from before 0.5.0 in an empty folder.

## Options
| option | why not, or what it costs |
| --- | --- |
| A ledger begins only on an operator's word, which names the station's incarnation. | Dropped on paper. It is the only complete rule, but no station that is installed from a bundle or by hand would serve without a further command. |
| `init` leaves a one-time word in the site's folder. | Dropped on paper. It doesn't reach a station on another computer. In a bundle, a second installation would bring it back. |
| Every disk with no mark is a copy. | Dropped on paper. Every upgrade from before 0.5.0 would say `lost`. |
| **A station notes its starts beside its key.** | Chosen. The note is the word's opposite, so no bundle can bring a wrong one back, and a first start needs nothing. |

An empty disk beside a note takes the place of a lost one, and its ledger says `lost` unless mirrors have it. A disk that has counted fewer starts than the note is a copy. A disk from before 0.5.0 is a copy unless its files were written over a second after their birth.

A start counts with its first change to the disk, and on a disk in place of a lost one, with the first that a client can act on (bugs 4280, 4283 and 4284).

Three smaller changes go with it.
- No replica answers for a ledger before its first epoch, since only then has its owner judged its disk.
- A ledger's first epoch records its jump like any other, so every stamp of a lost ledger proves the loss (bug 2371).
- Until a proved loss is accepted, the keepers are not told of pages or of parcels that were only found on the belt, and stamps testify to nothing new. So the right disk can come back after a start on the wrong one (bug 1937).

## What it costs
A start writes and syncs one small file. A trial whose `state` folder is deleted says `lost`. A new ledger has one more page.

## What is left
- A site whose computers are all installed anew looks like a new one, until a client shows a stamp. So does a return to all the old computers of a move, or a snapshot of them (`tests/ledger/test_histories_that_look_alike.py`).
- A backup from before 0.5.0 passes for an original on a new computer, if copying it took over a second and kept no times.
- A missing note proves nothing, since it may have been lost with its computer. So a ledger still infers from its witnesses that it is new, and bugs 1780 and 2701 remain.

## Tests
`tests/ledger/test_empty_disks.py` empties every disk at random instants, also while the ledger begins again. `tests/runtime/test_restore_mark.py` has the note on real files, and `tests/runtime/test_api.py` and `tests/migration/test_stored_sites.py` have real processes.
