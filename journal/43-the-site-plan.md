# 43. A site plan that is recorded, not computed

## The problem
Every node read `site.toml` and the map for itself, and worked out who was who. Throwaway scripts on real processes showed what
an ordinary edit then did:

| edit | result |
| --- | --- |
| An `S` is added to the map | The eject stations were renumbered. A saved parcel went to another chute, and read `delivered`. |
| A robot still has the old map | It was accepted, and crashed on a parcel for an eject station that it didn't know. |
| An idle eject station is removed | All three holders of a ledger exited when an old task was read. |
| A robot is added, and the eject stations are not restarted | They had no address for it, so its parcel ended `carrier_lost`. |

One cause lies under all four: identity was computed from files that people edit, and nothing compared two nodes' results.

## Decisions
**Names are written down, and removed nodes stay in the plan.** We first meant `floor.inducts` to become a mapping with gaps. But
numbers are given out in turn and never again, so the only gaps are removed stations, and an old task still needs their last cell.
A tuple with tombstones keeps every look-up an index and every distance table as it was. The price is an unused column for each
removed induct station.

**A station never changes its cell.** Allowing a move would need a rule for each parcel that is on its way to the old cell. Swapping
two stations' cells is also exactly the mistake that re-addresses saved tasks. Refusing it made the cell a station's identity, which
settled another question: we had planned a random tag for each name, to tell apart two plans that both added `eject-5`. If they put
it on the same cell it is the same station, and if not, the cells differ.

**Succession is checked by content, not by a chain of hashes.** With a chain, a node that took a plan from a second operator could
never join again, short of losing its disk. By content, any later plan will do if every name that the node knows means the same, or
is removed. So one more version mends any fork, and a robot that has missed ten versions needs only the last.

**Docks and the wire work only within one plan.** The alternative was to let versions mix, and to check every station's number in
every message. That is the kind of rule that was missing before, in three places. Instead the plan's hash goes into the channel's key.
Packets grow by no byte, and nodes that agree run no new code: the handshake begins only when a tag fails. The radio does mix versions,
since it carries only claims, and a mesh that split by version would leave robots deaf in the middle of every change.

**A new plan is a restart, within the process** (until [48](48-a-plan-adopted-in-place.md)). A "floor changed" hook in the ledger, the auction and the robot would be a second way
of recovering, used once a week. The restart is the way that the fuzzer tests all the time. We kept the process, because importing the web
framework again costs a station about a second, and every station would do it at once. On the bench, a node is built again in 3 to 5 ms and a
lone station serves 0.1 s later. The cost is that all induct stations restart together, so `apply` objects while one is silent.

**The site id is the hash of the signing key.** A node then needs no certificate, and a plan can come from any peer, over any link,
with no shared key. That turned out to be what a change of keys needs too (a robot that was away has none of the new ones). The
price is that the signing key can never be changed.

**The operator's command speaks on the wire, not through the HTTP API.** Eject stations have no API, and the signature is all the
authority that a plan needs. The same exchange tells the command which plan each station holds, so it builds on the newest even from a
stale folder.

**`site.toml` beside a node is not an error.** We considered refusing to start while it differs from the plan. Then a draft on the
operator's desk would keep a crashed station down. The node logs a warning and runs on the plan.

## What we had overlooked
- A node on an old plan has no address for a new or moved peer, so it could not even ask for the plan. The exchange therefore answers to
  wherever a datagram came from (`Datagram.reply`), which nothing else in Skerry does.
- The stand-in interlock counts a parcel as moved once `Go` is sent. A robot that restarted between `Held` and `Go` stranded it. That was rare
  while restarts were crashes, and would be routine with 600 robots restarting for each version. A robot now finishes the transfer first, and
  SIGTERM waits for it too. We saw this by reading, not in a run.
