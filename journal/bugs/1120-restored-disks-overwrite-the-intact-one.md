# 1120. Restored stations overwrite the one intact disk

## How it showed
The tester of the operator's tools restored five of six stations from backups, started them, and started the sixth later. A saved task read 404, a cancelled one was delivered, and nobody said `lost`.
In other runs several stations exited, saying that another incarnation had taken over their ledger.

## Cause
A replica must never drop what it knows to be committed. It checked a new generation only against the commits in its memory, which a restart empties.
And a disk that had gone back was no longer looked at once it had recovered, even if it had recovered from disks that had gone back with it.

## Fix
- A replica also checks the new generation against what its disk shows to be committed (`has_all_upto`). If anything is missing, it joins its rows in and marks the ledger. The lost history's horizon is left out, since it would prune the tasks that were saved since.
- If the intact disk has the higher ballot, the proposer counts every disk that is behind what another has seen of it, recovered or not.
- A mirror that was replaced while it was off keeps its rows until it has its place back, and so has compared them.
- A sequencer whose epoch is put in doubt takes a new one and scans its belt, and does not exit.

A disk of an earlier release is not checked at its first start, since the migration from 0.2.0 only guesses how far it is committed.

A lost pickup or priority has no number, so one disk can't show that it was committed. And until the intact station starts, the others look just as after a power cut.
The checkpoints of [bug 1127](1127-a-single-copy-went-back-in-silence.md) show both of those losses.

## Test
`tests/ledger/test_last_good_copy.py` has both orders of ballots, a replaced mirror, and an uncommitted write, which must raise no alarm. No model was extended: they end at the failure bound, and no rule of commit or recovery has changed.

A false `lost` stops a site, so that was looked for. In 280 fresh fuzz seeds, ledgers were marked 54 times and sealed 54 times.
In 145 random runs of two to eight stations that lost disks within the bound, none was marked, and no recovered replica was ever taken to have gone back.

## Cost
An installation looks once more at the rows that differ. Nothing is added to a save.

## What failed
The replica's check alone still let idle ledgers' owners exit, which led to the second rule. Its first form asked only whether an ended task was open again, and missed a cancel that had become `unconfirmed`.
