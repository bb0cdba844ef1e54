# 271. Mirrors without belts

**The problem.** A ledger had one replica for each host with an induct station. A hub of three belts stood still while any one was down, and a hub of one kept a single copy, though each has a computer at every chute.

| option | verdict |
| --- | --- |
| A replica inside the eject station's process. | Not built. Eject stations may lose their disks at any time, and witness the plan by other rules. |
| A fourth kind of node that only holds replicas. | Not built. Founding a ledger is a station's proof that it has caught up with the drains, so that and the votes would need second rules. |
| `induct-N` with no cell. | Not built. The floor's tables and the auction's arrays are indexed by that number, and each would need holes. |
| `mirror-N`, in the upper half of the induct stations' ids, running `InductNode` on empty ports. | Taken. |

The floor, the robots and the auction never hear of a mirror, and the ledger can't tell one from an induct station. It owns a ledger that stays empty, which costs a heartbeat every 5 s.
The plan counts belts and mirrors apart for "who was there before whom", and wraps no radio key for a mirror. A plan without mirrors or zones has the same draft id as before.

**What went wrong.**
- The empty ledger leaked into answers. A list at a mirror was empty, and once that ledger was sealed, a read that named no station would have got 503 for good. No request reaches it now.
- `init` first added mirrors only until no zone stopped another's belts. That could leave three replicas in the owner's zone, whose stations could then not be retired.
- The client was to work out which zone's loss would stop whom. It may not import the quorum sizes, and the station knows better which mirrors are in step, so each station says it of itself.

**The fuzzer.** Seeds from 600,000,000 have mirrors and zones. The checker takes a mirror for any induct station, and got stricter in two places:
three replicas needlessly in another zone excuse nothing, and a mirror gets no time for having been regrouped. Of 650 seeds, 649 pass.
Four write-off seeds first failed because the witness's last reading asked only belts, all of which were written off. They pass now that it asks the mirrors too.
Seed 600000073 fails as a needless wait, of the kind of bug 664. The site had shrunk to two hosts, and its only eject station lost its disk between the two stations' starts.
The checker expects the first to vouch for it, which that can't before the second has started. The wait follows the documented rule and no answer was false. The checker was left as it is.
