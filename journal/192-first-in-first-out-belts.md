# First-in, first-out belts

**The problem.** A station could load any parcel on its belt, which needs a carousel. Most hubs' belts give up only their head, and a parcel's place on them need not follow its request.
Even on the old belt, two parcels that came within a second left in either order (bug 585).

## The design

The station scans the head, and tells the auctioneer which pairs of parcel and robot may be awarded (`induct/loading/pairing.py`). It checks the answer, and the belt scans once more before it orders the lift.
Ranks follow the physical order, so a priority passes to the parcels ahead.

Considered and not built:

- **Offering only the head.** It needs no new call in a strategy, but no robot would set out for the second parcel until the first had left.
- **Ranks far apart, with no check.** That trusts every strategy with safety, and still fails when the physical order differs.
- **Refusing to cancel any parcel but the head.** A cancel only promises that no robot gets the parcel. The belt keeps that promise by remembering the diversion until the parcel arrives.

That memory came first, as the fix of bug 662: a ledger can lose the outcome for which a parcel was diverted, and the belt then admitted it again. Diversions have a ring of their own, so that a flood of cancels makes the belt forget no handover.
Such a task ends `unconfirmed`. The usual end of a missing parcel, `no_robot`, could contradict the outcome that was lost.

## How long a blocked head waits

One simulated seed on the small map: 50 robots that pass through each other, 1,500 parcels an hour, one chute a destination, no overflow, and chutes that hold 20 and are emptied in 45 to 90 s.

| `blocked_head_s` | diverted, of 256 |
| --- | --- |
| 5 | 14 |
| 15 | 13 |
| 60 | 3 |
| 600 | 0, with a belt wait p99 of 91 s |

A short wait saves few parcels from a chute that is really full: only a wait as long as the emptying does, and that stops the whole belt. So the default of 15 s is set by its other job, which is to let a late request or a flickering sensor pass.
A site that prefers waiting to handling parcels again should raise it, or name an overflow. With three chutes a destination the question hardly arises: sort-peak with these belts (seed 41) diverted none of 2,245 parcels, kept all eight promises, and had a belt wait p99 of 25.7 s.

## What went wrong

The first stories passed. The fuzzer then found three faults, the first two on belts without a scanner.

- The head was taken to be the lowest serial. But rows commit in any order, and parcels were admitted as they committed, so the wrong parcel was lifted. They are now admitted by serial, and the belt's file keeps each one's place.
- A cancelled parcel was diverted at once, wherever it stood.
- A robot that had crashed in the loading of the head came back to find another in the berth, which could load nothing and never left. Others now make way for it.

One cost remains. While the head's loading is in doubt nothing can leave, so a robot that dies just as it is told to lift stops its belt for `give_up_s`.
