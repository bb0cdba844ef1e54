# 02. Former mirrors with new disks revived an old generation

## How it showed
A site grew from five hosts to ten while one station was off. Two of the first stations later got new disks, one at a time. After a power cut, one station came back
from a backup, with the newest plan file, and answered 404 for delivered tasks. After enough restarts its ledger outranked the true one, whose mirrors deleted their rows.

## Cause
A replica that is dropped keeps a note of where the ledger went. A new disk loses the note, and nobody restores it. `can_recover` still counted that station towards
the quorum of the old generation, as one of the two lost disks that a ledger bears. But it had caught up long ago, so the failure bound said nothing about it.

## Fix
`witnesses_among` leaves out a member that has no copy of the ledger, or is known to have lost its disk, unless the plan puts the ledger on it.
The proposer then lacks its quorum and waits for more members, or for every station in service. One of those knows the later generation.

## Test
`test_former_mirrors_with_new_disks_do_not_vouch_for_the_generation_that_they_were_in` in `tests/ledger/test_witnesses.py`. Beside it, one dead station of six still stops no other, though one has a new disk.
`tests/ledger/random_changes.py` finds the bug again when the fix is taken out. The Spin model has the rule under `NEW_DISKS`, and the bug under `EMPTY_DISKS_ARE_WITNESSES`.
The tests run it on two replicas. `REPLICAS=3 LOST=1 MOVED=2 NEW_DISKS BALLOTS=3 CRASHES=1` passed too, in 90 s.

## Cost
A stand-in for a dead mirror that loses its own disk does not count for the next restart of that ledger, which may then wait for one more station.

## What was tried and failed
Nothing was run and dropped. Counting no empty disk at all would let one dead station and one new disk stop a site of six.

## Attempt to break it
A later plan moved stations to other hosts, so that the ledger belonged on its former mirrors again. They counted as witnesses, and a saved task read 404.
That is [bug 121](121-a-move-of-hosts-makes-false-witnesses.md), which is fixed.
