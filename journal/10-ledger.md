# 10. A ledger with no leader and no log

A task may be acknowledged only when it is on two stations, and any disk may come back old or empty without
its owner knowing. The protocol is in [docs/ledger.md](../docs/ledger.md); this is why it is that one.

## Was there a library?
We read, and ran none of them.

- **PySyncObj** (Raft, embeddable): `FileJournal.add` writes to an mmap and doesn't sync it; its issue 84 says so
  and is open, as is the pull request that would mend it.
- **NATS JetStream** syncs every two minutes by default (nats-server issue 7564). That is a setting, so it is no
  reason in itself. But it is a server beside every station, which our virtual time couldn't run.
- **etcd**'s administration guide says that a member with a lost or out-of-date data directory must be removed and
  added again. Raft takes a disk at its word, and an old disk breaks its votes.
- **Litestream** we did not check; it is described as asynchronous, and so can't hold back an acknowledgement.

## Options
1. **The station writes, and ships a log to its mirrors.** The obvious one, and our plan at first. It fails on
   receipts: they must be filed while the station is down, so the mirrors write too, and then there are three
   logs to reconcile, or an election.
2. **Raft for each ledger**, written by us, with a recovery protocol for lost disks on top. The belt is at the
   station, so a leader elsewhere could do little but file receipts.
3. **Rows that only grow, settled when two keepers hold the same value.** Chosen. Saving, receipts, voids,
   cancelling, catching up and retirement are all the one join. Only one pair of writes conflicts, clearing and
   voiding, and the chain of settled values orders them.

Only the third was built. One parcel costs 24 wire messages and 14 commits over all nodes, and its
acknowledgement one round trip (counted in `tests/induct/hall.py`, a parcel from submission to receipt). Idle
stations send and write nothing (`test_idle_stations_send_and_write_nothing`).

## The price: a restart needs both mirrors
A row may be on the station and either mirror, and the station can't tell an old disk from a good one. Asking
one mirror is the planted bug `CATCH_UP_FROM_ONE`, which spin catches. So a station that restarts while a mirror
is down waits ([15](15-furlough.md) tried to avoid that). Catching up is four rows a round trip: with 1 ms each way, 0.6 s for an hour's 1,200 rows, and
9 s for a full ledger of 18,000.

## Things that were less obvious
- **The belt, not the ledger, prevents a second pickup.** We meant to write the token before the handover. But a
  station that is cut from the wire must go on handing out, and may then lose its disk, so the scan has to be
  enough by itself. Once it is, the write can follow the handover, and belt wait has no disk in it.
- **A failed commit may have been written.** If memory forgot the row, a repeat could get a 429 and the row come
  back after a crash. So memory leads and the commit is repeated.
- **An old disk can hold more than the mirrors do:** an attempt that never settled, at a task that a later life
  refused. So a disk that is known to be behind is ignored altogether, not joined in.
- **Deleting rows doesn't prune them:** a mirror that was away brings them back as open. A horizon does.
- **The load's client takes a 429 as final, but a real one comes back.** A refused id is remembered for one second
  only, which stops an overtaken earlier attempt and not an honest retry.
