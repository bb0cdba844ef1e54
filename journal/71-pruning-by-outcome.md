# 71. Pruning in the order of outcomes

**The problem.** A row is pruned by moving a horizon past it, because a deletion could be undone by a stale copy. The horizon went by serial.
So one parcel that stayed on the belt held it still, the ledger filled to its 20,000 rows and refused work, and when that parcel ended it
was the oldest row of a full ledger: its outcome was gone after 7 s.

| option | verdict |
| --- | --- |
| A least age for outcomes | Mends the lost outcome, but the ledger still fills and refuses. |
| The horizon with a list of exceptions | It travels in every message, so the list needs a bound, and then the problem is back. |
| A tombstone for each row | They would need pruning too. |
| **Give the row a new number** | Serials and cursors already come from one counter. A row's position is the latest number that it was given. |

An ended row's position is its cursor, so rows go in the order in which they ended. An open row that is in the way is renumbered, and the horizon
passes its old position only once that is committed. A replica that missed this drops its copy and is sent the new one. The least age is there too, at 60 s.

With real processes, one parcel waited while 20,050 others were saved and cancelled in 158 s. None was refused, and the old parcel's outcome could be read and was in the stream.

**A wrong first version.** The position was the greatest of serial, renewal and cursor, which looked as if it could only grow. But a late receipt replaces
`unconfirmed` with a `delivered` that has no cursor yet. The position fell back behind the horizon, and the receipt was thrown away. No fuzz seed had hit it; it was found
by rereading the claim "only grows" against the join. The cursor is now copied into the renewal, which is joined by its maximum.

**The least age had a cost that we missed.** A restart begins every outcome's age anew, so a full ledger whose station restarted twice a minute could prune nothing, and refused work: three real runs of three showed it.
Outcomes from before the start are now exempt. They have 18,000 later ones behind them, which took over two minutes at the fastest rate that we could submit and cancel.
