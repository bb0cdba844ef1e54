# 16. Generations: one mechanism for restarts, retirements and moves

**The problem.** Mirrors were worked out from addresses at every start. When three stations got new hosts and empty disks, a station looked for
its ledger in the wrong place, answered 404 for saved tasks, and had a delivered parcel picked up again. A retired mirror was never replaced. And
a replica that started had to read *all* the others, so one dead station stopped its neighbours after a power cut.
[Entry 17](17-how-many-replicas.md) has the quorums. This entry is about what they forced on the protocol, which is in [docs/ledger.md](../docs/ledger.md).

## Reading only a quorum breaks three things
We first meant to keep the old catching up and only change the numbers. Going through it by hand showed three holes.

1. **An acknowledgement outlives its disk.** A holds a value and says so, loses its disk, and catches up from replicas that the value has not
   reached. Then B does the same. The writer counts four holders and there is one. (Michael, Ports, Sharma and Szekeres, 2017, describe this.)
2. **A write comes back from the dead.** The station cancels a task, the write reaches one mirror, and the station loses its disk. It recovers without that
   mirror and hands the parcel out. The mirror returns, its row is joined, and a parcel on a robot reads `cancelled`. Reading everybody had hidden this.
   In a design where rows only grow, nothing can be taken back, and here something must be.
3. **Disks are lost in turn.** A slow reader can meet every replica at its worst moment, though never more than two are lost at once.

## Options
1. **Crash vectors** on every message, as in that paper, mend the first. The second needs truncation as well, and moving a ledger a third mechanism.
2. **Tombstones** for facts of an earlier epoch. The mirrors could still commit such a fact among themselves while the station is away.
3. **A leader and a log** (Raft, or Viewstamped Replication whole). Mirrors clear and file while the owner is down, and the owner hands out while it is
   cut off, so both would need a path round the leader, and every user of rows would change.
4. **Keep the leaderless rows, and put them inside VR's views.** Chosen. We call them generations, as "view" is taken. A replica never votes in one
   generation in two incarnations, which closes the first hole. Installing a generation replaces the rows, which closes the second. The confirm round
   closes the third. And since a generation names its replicas, moving a ledger is the same step, with Raft's joint consensus.

Only the fourth was built. It replaced the roll call and the special case for a retired keeper.

Its price is that a mirror's restart stops the ledger for the six or so round trips of a change. Writes wait and are not refused. The poll comes
first so that a proposer without a quorum stops nobody. Digests over ranges of serials keep the fetch short: with 1,000 rows a restart takes fewer
than 50 messages more than with none. An empty disk gets about 80 rows a round trip, where it was 4.

## Smaller decisions
- **Who may found a ledger.** The plan could record each ledger's first replicas, but they may all have been replaced and wiped since. So an owner with an
  empty disk asks every station, and founds only if all but one have never heard of its ledger. The price: a new site waits for all its stations but one.
- **No heartbeats.** A station is suspected only when a request goes unanswered, so idle replicas still send nothing. An idle site notices a death late.
- **A replaced mirror gets its place back.** Then the ledgers return to the planned stations, where eject stations and clients look first.
- **A lone station's cursors.** After losing its disk it gave out the same cursors again, and a resumed stream skipped new outcomes. Numbers now start at
  random within an epoch, and a cursor that the ledger doesn't have replays the stream from its start. Remembering past epochs' ranges was the alternative; it would be lost with the disk.
- **Flipped bits.** We had listed SQLite's errors that mean damage. It is now the other way round: all but those of the machine do. Of 5,048 flips, all that
  change anything now start empty. The last seven, in the header's write version, opened well and then refused every write, so opening tries one and rolls it back.
- **A full disk** killed the station through the stand's own file. Only a handover has to be on that disk first; admitting and diverting are repeated after a crash anyway.

## What we got wrong
- **A fixed patience of 1 s livelocked.** Once, on a machine with a load average of 137, a wiped station stayed unready for a minute. With 0.8 s each way on the wire it never recovered,
  since every proposal was given up halfway. Patience now doubles up to 8 s. That showed an older fault: the channel ignored a challenge once 64 later messages had gone out, so a
  busy station never got a ticket from a slow one. With 0.1, 0.6 and 1.5 s each way, six stations that restart together now serve after 2.6, 17 and 46 s; the last two never did.
- **We let stations vouch for a time before they existed.** "All but one of five" assumes that the ledger was always on five. An audit grew a site from two to five,
  wiped one of the two and silenced the other before the new ones first started. Those three had truly never heard of the ledger, so it was founded again: a 404 for a
  delivered task, and a second pickup. Now only stations as old as the owner count towards the five, and in that story it answers 503 until the other is back.
  Waiting for all stations always would be simpler, but one dead station would then stop a new site, and every station added to an old one. Recording the version that
  added each station fails for rival plans, which share version numbers. Stations are numbered in turn, so the plan keeps how many had been named in each version.
  The rule also counted stations where it meant replicas. Five stations on three hosts have three, and there one lost disk and one silent station founded a second ledger too.
- **A dropped mirror was not always told.** It kept its rows and said `degraded` for ever, in 4 of the first 220 or so ordeals. It now asks when it is greeted, and every 3 s in a joint generation.
- **Mirrors saw only the owner's disk,** so four old disks looked like one. Announcements of commits now pass on what the writer has seen.
- **Accepting a loss** at one station also accepted it for a living neighbour. It now covers only the station's own ledger and those of retired stations.
