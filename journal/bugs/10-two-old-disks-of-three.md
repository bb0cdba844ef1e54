# 10. Two old disks of three gave a 404 and a second pickup

## How it showed
On a site of three induct stations, a task was saved and delivered while one was off. The other two came back from backups. The task read 404, and its repeat was picked up again.
The promise about two lost disks had been narrowed to "four replicas or more".

## Cause
Three replicas committed on two, so two disks could hold the only copies.

## Fix
Three replicas commit on all three (`commit_size`), and the promise has no exception any more.

A disk doesn't say which version wrote it, so a ledger of three may still hold rows that are on two disks. Its first start puts them on the third.
The rules that judge old disks (`covering_size`, `disks_borne`) go on assuming two holders, so the third alone says `lost`, and never 404.

## Test
`tests/ledger/test_three_replicas.py`, whose first test was expected to fail before. `generations.pml` now passes with three replicas and two lost disks, and fails with `COMMIT_ON_TWO_OF_THREE`.
The checker excuses a 503 while one of three is out.

Stories in which a ledger goes on without one replica now have four stations, and so have the checker's stories about 503. Those that retire one of three now accept the loss.

## Cost
A ledger has three replicas on a site with three hosts, or with three stations in service. While one of them is down, the others save nothing and no parcel is unloaded, as on a site of two.
They still answer reads, but for tasks with a change that was under way. A dead one has to be written off with `retire --accept-loss`, though that loses nothing.
A new key or host for one of them takes `--accept stop:NAME`. A fourth host gives the old availability back.

## What was tried and failed
A witness among the eject stations was not built. The failure bound says nothing of their disks, so the witness may be lost together with the two, and the same wrong answer follows.

Nothing can save a row that an earlier version committed on two disks, if both go back before the first start of this one.

## Attempt to break it
On three stations, and on four, six and nine on three hosts, each of the first three was killed with a parcel under way, with and without a power cut, and written off 5 s or 15 minutes later.
Every task got its true outcome. The random histories of bug 73's entry gave no wrong answer with two lost disks.

The promise had lost its exception altogether, but two old disks of *two* still give a 404, so it now says "three replicas or more". The runbook still said that the others work on while a station is dead.
The explorer's stories had three stations, so most no longer met a commit without one replica: two of them now run on four as well. Spin also moves a ledger of three with its true quorums.
